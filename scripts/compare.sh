#!/usr/bin/env bash
# Installs Ceph, builds, and alternates the roofline, EpochStore and Ceph. See --help.
set -euo pipefail
scripts_directory=$(cd "$(dirname "$0")" && pwd)

"$scripts_directory/install_dependencies.sh" compare
# A build that was configured before librados was installed lacks the Ceph back end.
build_directory=$scripts_directory/../build/release
[[ ! -f $build_directory/build.ninja ]] || cmake --log-level=WARNING "$build_directory" >&2
"$scripts_directory/build.sh" epochstore-bench epochstore-bench-rados >&2
exec python3 -B "$scripts_directory/benchmark/compare.py" "$@"
