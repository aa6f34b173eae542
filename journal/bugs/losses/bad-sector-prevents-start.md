# One bad sector kept a server from starting

Status: fixed

- **Found by:** the model tester `storage`.
- **Symptom:** the server exited with `io_error` although one manifest and all segments were readable.
- **Cause:** recovery returned every read error.
- **Fix:** a read that fails three times while a manifest is readable counts as damage. An unreadable manifest is replaced, or
  overwritten in place if a new file finds no space.
- **What failed:** removing the unreadable file first. Where the file system then allocated no block, no manifest could be written again.
- **Cost:** none.
- **Siblings:** an unreadable or corrupt `IDENTITY` is restored from `IDENTITY.copy`; a checksum tells damage from another node's
  directory. On a read-only mount, files are opened for reading, and an unfinished segment is kept without an index.
  The model tester `salvage` found that a missing manifest file still prevented that start; it is now created later.
- **Failing syncs,** as after the kernel has aborted a file system, still prevented the start, since the server could have reported a copy
  that is only in the page cache. It now starts and serves its data. Until it has synced all recovered files, it reports no replica or
  record as durable, certifies no epoch and deletes no file. The test is `DiskDamageTest.StartsWhileSyncsFail*`.
- **A missing `IDENTITY`** still needed a writable disk, since the process locks that file. It now locks the copy (`tests/system/test_read_only_disk.py`).
- **Remaining:** a coordinator needs a writable disk, since it must record its votes.
- **Tests:** the bad sector and read-only tests of `DiskDamageTest`, and the identity tests of `SystemDiskTest`.
- **The tester's script** moves a block with `debugfs` and leaves the free block counts wrong, so ext4 then has 0 bytes available and
  the cluster rightly is not healthy. It passes with `e2fsck` after that step.
