#!/usr/bin/env bash
# Installs what is missing, builds and runs the tests. A failed step does not stop the others.
# Usage: test.sh [STAGE...]    Stages: release, bindings, portable, asan, tsan, fuzz, lint.
# The default is all of them.
#
# Tests on real processes mostly wait, but need a free processor when they run. They run in the
# foreground, a few at a time. Builds, linters and deterministic tests use the idle time.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly all_stages=(release bindings portable asan tsan fuzz lint)
readonly fuzz_seconds=${EPOCHSTORE_FUZZ_SECONDS:-15}
readonly processor_count=${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}
# Many tests start a cluster of several processes.
readonly foreground_job_count=$(((processor_count + 3) / 4))
readonly log_directory=build/logs

has_stage() { [[ " ${stages[*]} " == *" $1 "* ]]; }

# Runs the command after $1, and records its outcome as that of the step $1.
run_step() {
  local name=$1 outcome="passed in"
  shift
  echo "=== $name ==="
  SECONDS=0
  "$@" || outcome="FAILED after"
  echo "$name: $outcome $SECONDS s" >>"$log_directory/summary"
}

run_ctest() {
  local preset=$1
  shift
  scripts/build.sh --tests --preset "$preset" &&
    ctest --test-dir "build/$preset" --output-on-failure --no-tests=error "$@"
}

run_foreground_tests() {
  run_ctest "$1" --label-exclude deterministic --parallel "$foreground_job_count" --timeout 1800
}

# The timeout includes the time that a test waits for an idle processor.
run_deterministic_tests() {
  run_ctest "$1" --label-regex deterministic --parallel "$processor_count" --timeout 3600
}

run_bindings_tests() {
  scripts/build.sh --tests &&
    scripts/python.sh -m pytest --quiet --numprocesses "$foreground_job_count" --dist worksteal
}

# The lock keeps the background run of package.sh from replacing the packages under test.
run_portable_tests() {
  scripts/package.sh &&
    flock --close build/portable/build.lock \
      "$(scripts/python.sh --print-executable)" -B -m pytest --quiet -rs tests/portable \
      --numprocesses "$((foreground_job_count < 3 ? foreground_job_count : 3))"
}

run_fuzzers() {
  scripts/build.sh --preset fuzz fuzzers || return
  local fuzzer
  for fuzzer in build/fuzz/bin/*_fuzzer; do
    mkdir -p "$fuzzer-corpus"
    echo "$fuzzer"
  done |
    xargs -P "$processor_count" -I '{}' env '{}' -seed=1 -max_total_time="$fuzz_seconds" \
      -verbosity=0 -print_funcs=0 -print_final_stats=1 -artifact_prefix='{}-' '{}-corpus'
}

# clang-tidy sees the sources of the Python module only once python.sh has configured it.
run_linters() { scripts/python.sh -c '' && scripts/lint.sh; }

run_foreground_stage() {
  case $1 in
    release | asan | tsan) run_step "$1" run_foreground_tests "$1" ;;
    bindings) run_step "$1" run_bindings_tests ;;
    portable) run_step "$1" run_portable_tests ;;
    fuzz) run_step "$1" run_fuzzers ;;
  esac
}

# A stage repeats a failed build, and reports it.
run_background_builds() {
  {
    ! has_stage portable || scripts/package.sh || true
    ! has_stage asan || scripts/build.sh --preset asan || true
    ! has_stage tsan || scripts/build.sh --preset tsan || true
    ! has_stage fuzz || scripts/build.sh --preset fuzz fuzzers || true
  } &>/dev/null
  ! has_stage lint || run_step lint run_linters
}

run_background_tests() {
  local preset
  for preset in release asan; do
    ! has_stage "$preset" || run_step "$preset (deterministic)" run_deterministic_tests "$preset"
  done
}

# Runs the function $1 in its own process group, which any other task preempts.
start_background_job() {
  set -m
  (
    set +m
    chrt --idle --pid 0 "$BASHPID" || renice --priority 19 "$BASHPID"
    "$1"
  ) &>"$log_directory/$1.log" </dev/null &
  set +m
  background_pids+=("$!")
}

stop_background_jobs() {
  local pid
  for pid in $(jobs -pr); do kill -- "-$pid" 2>/dev/null || true; done
}

stages=("${@:-${all_stages[@]}}")
for stage in "${stages[@]}"; do
  if [[ " ${all_stages[*]} " != *" $stage "* ]]; then
    echo "test.sh: unknown stage '$stage'; expected one of: ${all_stages[*]}" >&2
    exit 2
  fi
done

mkdir -p "$log_directory"
: >"$log_directory/summary"
if (($# == 0)) && ! command -v micromamba mamba conda >/dev/null; then
  outcome=SKIPPED
  [[ ${CI:-} != true ]] || outcome=FAILED
  echo "portable: $outcome, since its sysroot needs micromamba, mamba or conda on PATH" |
    tee "$log_directory/summary"
  mapfile -t stages < <(printf '%s\n' "${stages[@]}" | grep -vx portable)
fi

# Installs the dependencies before two processes can try to.
scripts/install_dependencies.sh test
! has_stage portable || scripts/install_dependencies.sh portable
# A background job would take the lock of this build, and run it at idle priority.
! has_stage release || scripts/build.sh --tests || true

background_pids=()
trap stop_background_jobs EXIT
start_background_job run_background_builds
start_background_job run_background_tests
for stage in "${stages[@]}"; do run_foreground_stage "$stage"; done
for pid in "${background_pids[@]}"; do
  wait "$pid" || echo "background job: FAILED with exit code $?" >>"$log_directory/summary"
done

cat "$log_directory"/run_background_{tests,builds}.log "$log_directory/summary"
! grep -q FAILED "$log_directory/summary"
