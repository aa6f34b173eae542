#!/usr/bin/env bash
# Installs what is missing, builds and runs the tests. A failed stage does not stop the later ones.
# Usage: test.sh [STAGE...]    Stages: release, bindings, portable, asan, tsan, fuzz, lint.
# The default is all of them.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly all_stages=(release bindings portable asan tsan fuzz lint)
readonly fuzz_seconds=${EPOCHSTORE_FUZZ_SECONDS:-15}
# Many tests start a cluster of several processes.
readonly test_job_count=$((($(nproc) + 3) / 4))
# These long simulations start no thread, so ThreadSanitizer can find nothing in them.
readonly single_threaded_tests='^(client_faults|consensus|flow_control|log_loss|scale|storage)_test(_[0-9]+)?$'

run_tests() {
  local preset=$1
  shift
  scripts/build.sh --tests --preset "$preset" &&
    ctest --test-dir "build/$preset" --parallel "$test_job_count" --output-on-failure \
      --no-tests=error --timeout 1800 "$@"
}

run_fuzzers() {
  scripts/build.sh --preset fuzz fuzzers || return
  local fuzzer corpus_directory
  for fuzzer in build/fuzz/bin/*_fuzzer; do
    corpus_directory=build/fuzz/corpus/${fuzzer##*/}
    mkdir -p "$corpus_directory"
    "$fuzzer" -seed=1 -max_total_time="$fuzz_seconds" -verbosity=0 -print_funcs=0 -print_final_stats=1 \
      -artifact_prefix="$fuzzer-" "$corpus_directory" || return
  done
}

has_stage() { [[ " ${stages[*]} " == *" $1 "* ]]; }

# The tests mostly wait for timeouts, so idle cores compile and lint for the later stages. A stage
# repeats a failed build, and reports it.
prepare_later_stages() {
  {
    ! has_stage portable || nice -n 19 scripts/package.sh || true
    ! has_stage asan || nice -n 19 scripts/build.sh --preset asan || true
    ! has_stage tsan || nice -n 19 scripts/build.sh --preset tsan || true
    ! has_stage fuzz || nice -n 19 scripts/build.sh --preset fuzz fuzzers || true
  } &>/dev/null
  ! has_stage lint || nice -n 19 scripts/lint.sh &>build/lint.log
}

report_lint() {
  local lint_exit_code=0
  wait "$preparation_pid" || lint_exit_code=$?
  cat build/lint.log
  return "$lint_exit_code"
}

run_stage() {
  case $1 in
    release) run_tests release ;;
    bindings)
      scripts/build.sh --tests &&
        scripts/python.sh -m pytest --quiet --numprocesses "$test_job_count" --dist worksteal
      ;;
    portable)
      # The lock keeps the background run of package.sh from replacing the packages under test.
      scripts/package.sh &&
        flock --close build/portable/build.lock \
          "$(scripts/python.sh --print-executable)" -B -m pytest --quiet -rs tests/portable \
          --numprocesses "$((test_job_count < 3 ? test_job_count : 3))"
      ;;
    asan) run_tests asan --label-exclude release_only ;;
    tsan) run_tests tsan --label-exclude release_only --exclude-regex "$single_threaded_tests" ;;
    fuzz) run_fuzzers ;;
    lint) report_lint ;;
  esac
}

stages=("${@:-${all_stages[@]}}")
for stage in "${stages[@]}"; do
  if [[ " ${all_stages[*]} " != *" $stage "* ]]; then
    echo "test.sh: unknown stage '$stage'; expected one of: ${all_stages[*]}" >&2
    exit 2
  fi
done

exit_code=0
summary=()
if (($# == 0)) && ! command -v micromamba mamba conda >/dev/null; then
  outcome=SKIPPED
  [[ ${CI:-} != true ]] || outcome=FAILED exit_code=1
  summary+=("portable: $outcome, since its sysroot needs micromamba, mamba or conda")
  mapfile -t stages < <(printf '%s\n' "${stages[@]}" | grep -vx portable)
fi

# Installs the dependencies before two processes can try to.
scripts/install_dependencies.sh test
! has_stage portable || scripts/install_dependencies.sh portable
! has_stage lint || scripts/python.sh -c ''
prepare_later_stages &
readonly preparation_pid=$!

for stage in "${stages[@]}"; do
  echo "=== $stage ==="
  SECONDS=0
  if run_stage "$stage"; then
    summary+=("$stage: passed in $SECONDS s")
  else
    summary+=("$stage: FAILED after $SECONDS s")
    exit_code=1
  fi
done
printf '%s\n' "${summary[@]}"
exit "$exit_code"
