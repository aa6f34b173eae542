# The Slurm guide's restart-file script commits epochs that another node count cannot restore

Status: fixed

Found by the model tester `operator`.

## How it shows

Store six files `tile-0` to `tile-5` with one `put-files`. Run the restart-file script of docs/guides/slurm.md on two nodes, with
a model whose ranks each rewrite their own tiles. A second job on three nodes fails in `get-files`: "ranks 0 and 1 stored
different files as tile-0". On two nodes it succeeds. A shell script stood for `srun`, with one directory per node.

## Cause

With another rank count, `read_own_entries` (src/archive/get_files.cc) gives every node the union of the trees. The guide's script
then passes that same directory to `put-files`, so each node stores stale copies of the other nodes' files, and `merge_trees`
refuses the next union.

From reading, a model that assigns its tiles differently on the same node count restarts from the stale copies without an error.

## Fix

The script restores into `input`, and stores `output`, which starts empty. A node then stores only what its model wrote, and a model
that needs another node's tile finds no file instead of an old one. It costs the space of a second checkpoint on the local disk.

Resolving the union by modification times was rejected: ranks may store different files under one path on purpose.

## Test

`test_slurm_restart_file_script_allows_another_node_count` in `tests/system/test_guides.py`. The models of this test and of
`tests/portable/test_slurm_guide.py` now take the two directories.
