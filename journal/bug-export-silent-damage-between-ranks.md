# The last process of an export misses damage that keeps a file's size and times

Status: open. Known from [complete-copies.md](complete-copies.md), and repeated by a model tester.

**Symptom.** Rank 0 writes its share. A chunk then changes without a new inode, size or time, as by a media error or a write through a
mapping on tmpfs. Rank 1 publishes `zarr.json`, and `import` later refuses the archive.

**Cause.** The last process checks the other shares by their files' versions, and does not read them.

**Considered.** Reading all shares in the last process passes the test below, but does not restore the invariant. One process needs
8 hours for 60 TB at 2 GB/s, so the time between a file's last check and `zarr.json` would be longer than it is in a parallel export
today. No check excludes damage that follows it.

**What detects it.** A repeated export reads every file from the disk, divided among its processes, and repairs this damage
(`test_repeated_export_repairs_damage_that_keeps_the_file_times`). `import` never commits it.

**Test.** `test_last_rank_repairs_damage_that_keeps_the_file_times` in `bindings/tests/test_archive_durability.py`, expected to fail.
