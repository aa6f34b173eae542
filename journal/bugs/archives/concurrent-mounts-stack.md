# Two mounts that started together on one directory gave one job the other's container

Status: fixed

Found by a model tester before the release: two `mount MEMBER mnt -- ncdump {}/arrays.nc` for containers at the same epoch both
succeeded, and printed the same member's values, in 10 of 10 attempts.

**Cause.** The command checked that the directory was empty, and mounted only after it had read the metadata. FUSE mounts stack, and
libfuse unmounts by path, so a process could also remove another's mount.

**Fix.** The command holds an exclusive `flock()` on the covered directory from before that check until after its unmount.

**Test.** `test_mounts_that_start_together_do_not_share_a_directory` in `tests/system/test_mount.py`.
