# The status was healthy while drives without inodes aborted every checkpoint

Status: fixed

**Cause.** Servers measured only free blocks. If no server could create a segment, all replicas agreed on an empty digest, and the abort said that the digests differ.

**Fix.** After a file creation fails for lack of space, the drive counts as full until 16 unnamed files can be created. Unlike `f_favail`, that also covers an
inode quota, and file systems that count no inodes. An abort for missing batches says `no_space` if two servers of a group are full. The remedy mentions inodes.

**What failed.** Looking for `no_space` errors in the seal reports passed a unit test, but a real server reports none once it has forgotten the lost batches.

**Second fix.** One abort still said that the digests differ. A server measured its space only after it had reported the failed flush, so the leader could decide first; that cause
is inferred from the code. It now measures before it forgets the batches (`FilledDriveTest`).

**Third fix.** `statvfs()` shows a project's block quota, but not that of a user or group. Servers now read those with `quotactl_fd()`, and the lowest limit that the kernel enforces bounds the capacity. The first version also counted the others, which a model tester pointed out. The probe for inodes
creates and unlinks a named file, so it needs no `O_TMPFILE`.

**Limits.** The development kernel has no quota format, so the system call was tested only against a mock. Before Linux 5.14, and on network file systems, a block quota still shows only in aborts.

**Tests.** `DiskQuota.LowestLimitBoundsTheSpace`, and `test_drives_without_inodes_are_reported_as_full` in `tests/system/test_host_faults.py`.
