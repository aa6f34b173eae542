#!/usr/bin/env bash
# Runs clang-format, clang-tidy, ShellCheck, ruff and mypy, and reports every finding.
# Usage: lint.sh [PATH...]    Paths are relative to the repository root; the default is all of it.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly paths=("${@:-.}")
failed_linters=()

list_files() {
  find "${paths[@]}" \( -path ./build -o -name '.?*' \) -prune -o -type f -regextype egrep \
    -regex ".*\.($1)" -print | sed 's|^\./||' | sort
}

# Optional components are linted only where they are configured.
list_compiled_sources() {
  local source
  for source in $(list_files 'cc|c'); do
    if grep -qF "\"file\": \"$(pwd -P)/$source\"" build/release/compile_commands.json ||
      grep -qF "\"file\": \"$PWD/$source\"" build/release/compile_commands.json; then
      echo "$source"
    fi
  done
}

scripts/build.sh --tests schemas

list_files 'cc|c|h' | xargs -r clang-format-19 --dry-run --Werror || failed_linters+=(clang-format)
list_compiled_sources |
  xargs -r -n 1 -P "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}" \
    clang-tidy-19 -p build/release --quiet --extra-arg=-fno-caret-diagnostics ||
  failed_linters+=(clang-tidy)
list_files sh | xargs -r shellcheck || failed_linters+=(shellcheck)

mapfile -t python_files < <(list_files 'py|pyi')
if ((${#python_files[@]} > 0)); then
  scripts/python.sh -m ruff format --check "${python_files[@]}" || failed_linters+=(ruff-format)
  scripts/python.sh -m ruff check "${python_files[@]}" || failed_linters+=(ruff)
  # The `files` setting of mypy selects what it checks.
  scripts/python.sh -m mypy || failed_linters+=(mypy)
fi

if ((${#failed_linters[@]} > 0)); then
  echo "lint.sh: findings from ${failed_linters[*]}" >&2
  exit 1
fi
