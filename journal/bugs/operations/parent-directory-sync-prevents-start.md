# Nodes did not start below a directory that they could not list

Status: fixed

**Cause.** Each start opened and synced the data directory's parent, so that a restored directory's name is durable. That needs read permission,
and a file system with `fsync`, which a diskless host's SquashFS root lacks.

**Fix.** A mount point's parent is skipped, since its name is not on the drive. An unreadable parent is covered by `syncfs`. Creating a directory uses the same function.

**Test.** `test_nodes_start_below_a_directory_that_they_cannot_list` in `tests/system/test_host_faults.py`. SquashFS itself is not tested.
