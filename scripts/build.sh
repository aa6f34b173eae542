#!/usr/bin/env bash
# Installs what is missing and builds into build/PRESET/bin.
# Usage: build.sh [--tests] [--preset release|asan|tsan|fuzz] [TARGET...]
set -euo pipefail
cd "$(dirname "$0")/.."

preset=release
dependency_set=build
targets=()
while (($# > 0)); do
  case $1 in
    --tests) dependency_set="test" ;;
    --preset)
      preset=${2:?--preset needs a name}
      shift
      ;;
    -*)
      echo "build.sh: unknown option $1; expected --tests or --preset NAME" >&2
      exit 2
      ;;
    *) targets+=("$1") ;;
  esac
  shift
done

# The sanitizer runtimes belong to the test set.
[[ $preset == release ]] || dependency_set="test"
scripts/install_dependencies.sh "$dependency_set"

# test.sh also builds in the background.
mkdir -p "build/$preset"
exec 9>"build/$preset/build.lock"
flock 9

if [[ $dependency_set == test ]]; then
  cmake --preset "$preset" --log-level=WARNING -DEPOCHSTORE_BUILD_TESTS=ON
elif [[ ! -f build/$preset/build.ninja ]]; then
  cmake --preset "$preset" --log-level=WARNING -DEPOCHSTORE_BUILD_TESTS=OFF
fi
cmake --build "build/$preset" --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}" \
  --target "${targets[@]:-all}"
