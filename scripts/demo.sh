#!/usr/bin/env bash
# Builds, starts a local cluster, writes and reads verified checkpoints, and stops the cluster.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh epochstore epochstore-bench
PATH=$PWD/build/release/bin:$PATH

directory=$(mktemp --directory /var/tmp/epochstore-demo-XXXXXX)
remove_cluster() {
  [[ ! -f $directory/cluster.toml ]] || epochstore cluster down --directory "$directory"
  rm -rf "$directory"
}
trap remove_cluster EXIT

run_command() {
  printf '\n$ %s\n' "$*"
  "$@"
}

export EPOCHSTORE_CONFIG=$directory/cluster.toml
run_command epochstore cluster up --directory "$directory" --servers 6 --coordinators 3
run_command epochstore-bench checkpoint --config "$EPOCHSTORE_CONFIG" --pattern tiles \
  --writers 200 --readers 8 --epochs 5 --epoch-bytes 100MB
run_command epochstore cluster status
printf '\n200 ranks committed 5 checkpoints beside 8 readers, and every byte read was correct.\n\n'
