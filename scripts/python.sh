#!/usr/bin/env bash
# Runs a Python interpreter that has the epochstore package and its test dependencies.
# Usage: python.sh [PYTHON_ARGUMENT...]
#        python.sh --print-executable    Prints the path of the interpreter, and builds nothing.
# The environment is created on first use, under EPOCHSTORE_CACHE_DIRECTORY (default
# ~/.cache/epochstore), and is shared by all checkouts that have the same package list.
# EPOCHSTORE_REQUIREMENTS names another such list.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
readonly repository
readonly requirements=${EPOCHSTORE_REQUIREMENTS:-$repository/bindings/python/requirements-test.txt}
readonly conda_python=python=3.12
readonly cache_directory=${EPOCHSTORE_CACHE_DIRECTORY:-${XDG_CACHE_HOME:-$HOME/.cache}/epochstore}
readonly build_directory=$repository/build/release

list_conda_packages() {
  echo "$conda_python"
  sed -e '/^#/d' -e 's/.*# conda: //' "$requirements"
}

environment=$cache_directory/python-$(list_conda_packages | sha256sum | cut -c 1-12)
readonly environment
readonly python=$environment/bin/python

create_environment() {
  echo "Creating the Python environment $environment"
  rm -rf "$environment"
  local manager packages
  if manager=$(command -v micromamba || command -v mamba || command -v conda); then
    mapfile -t packages < <(list_conda_packages)
    "$manager" create --yes --prefix "$environment" --override-channels \
      --channel conda-forge "${packages[@]}"
  else
    "$repository/scripts/install_dependencies.sh" venv
    python3 -m venv "$environment"
    "$python" -m pip install --quiet --requirement "$requirements"
  fi
  # The marker comes last, so that an interrupted run is repeated.
  touch "$environment/.complete"
}

build_package() {
  cd "$repository"
  [[ -f $build_directory/build.ninja ]] || scripts/build.sh schemas
  # Two builds at once would corrupt the directory. build.sh takes the same lock.
  exec 8>"$build_directory/build.lock"
  flock 8
  if ! grep -qsx "EPOCHSTORE_PYTHON:FILEPATH=$python" "$build_directory/CMakeCache.txt"; then
    echo "Building the epochstore package"
    cmake --preset release --log-level=WARNING "-DEPOCHSTORE_PYTHON:FILEPATH=$python"
  fi
  local output
  if ! output=$(cmake --build "$build_directory" --target python_core \
    --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}" 2>&1); then
    echo "$output"
    return 1
  fi
}

# The locks serialize ranks that start together. Standard input and output belong to the
# interpreter.
mkdir -p "$cache_directory" "$repository/build"
if [[ ! -f $environment/.complete ]]; then
  (
    flock 9
    [[ -f $environment/.complete ]] || create_environment
  ) 9>"$environment.lock" </dev/null >&2
fi
if [[ ${1:-} == --print-executable ]]; then
  echo "$python"
  exit
fi
if [[ ! "${1:-} ${2:-}" =~ ^-m\ (ruff|mypy)$ ]]; then
  (
    flock 9
    build_package
  ) 9>"$repository/build/python.lock" </dev/null >&2
fi

export PYTHONPATH=$build_directory/python:$repository/tests/support${PYTHONPATH:+:$PYTHONPATH}
exec "$python" "$@"
