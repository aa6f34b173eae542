#!/usr/bin/env bash
# Builds the tarball and the wheel for glibc 2.28 and later into build/packages.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly build_directory=build/portable
readonly output_directory=$PWD/build/packages
readonly default_prefix=/opt/epochstore  # The systemd units name it.

scripts/install_dependencies.sh portable
python=$(scripts/python.sh --print-executable)

# test.sh also runs this script in the background.
mkdir -p "$build_directory" "$output_directory"
exec 9>"$build_directory/build.lock"
flock 9

cmake --preset portable --log-level=WARNING "-DEPOCHSTORE_PYTHON:FILEPATH=$python"
cmake --build "$build_directory" --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}" \
  --target epochstore epochstore-bench epochstore_fortran python_core

umask 022
staging_directory=$(mktemp --directory)
trap 'rm -rf "$staging_directory"' EXIT
rm -f "$output_directory"/epochstore-*.{tar.gz,whl}
version=$(sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' "$build_directory/CMakeCache.txt")
architecture=$(uname --machine)

DESTDIR=$staging_directory cmake --install "$build_directory" --strip --prefix "$default_prefix" \
  >/dev/null
tar --create --gzip --owner=0 --group=0 --numeric-owner \
  --file "$output_directory/epochstore-$version-linux-$architecture.tar.gz" \
  --directory "$staging_directory${default_prefix%/*}" "${default_prefix##*/}"

# The wheel takes the binaries of the same build, so its own build compiles nothing.
cp --recursive bindings/python/epochstore "$staging_directory"
cmake --install "$build_directory" --strip --prefix "$staging_directory" --component python \
  >/dev/null
_PYTHON_HOST_PLATFORM=manylinux_2_28_$architecture "$python" -m build --wheel --no-isolation \
  --outdir "$output_directory" -Cwheel.cmake=false -Cwheel.platlib=true -Cwheel.py-api=cp312 \
  "-Cwheel.packages=$staging_directory/epochstore" >/dev/null
ls "$output_directory"/epochstore-*.{tar.gz,whl}
