#!/usr/bin/env bash
# Usage: check_model.sh MODEL EXPECTED_ERROR_COUNT [-DNAME[=VALUE]...]
# Searches MODEL exhaustively, and stops at the first violated assertion.
set -euo pipefail

model=$(realpath "$1")
expected_error_count=$2
shift 2

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

spin "$@" -a "$model"
"${CC:-cc}" -O1 -w -DSAFETY -DNOFAIR -DNOREDUCE -DMEMLIM="${MEMORY_LIMIT_MIB:-4096}" -o pan pan.c
./pan -n -w22 -m1000000 | tee output.txt

grep -q "errors: $expected_error_count\$" output.txt
if ((expected_error_count == 0)); then
  if grep -Eq 'Search not completed|too small|out of memory' output.txt; then exit 1; fi
else
  grep -q 'assertion violated' output.txt
fi
