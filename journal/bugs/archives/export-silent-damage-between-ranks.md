# The last process of an export missed damage that keeps a file's size and times

Status: fixed

Known from [complete-copies.md](../../design/complete-copies.md), and repeated by a model tester.

**Symptom.** Rank 0 writes its share. A chunk then changes without a new inode, size or time, as by a media error or a write through a
mapping on tmpfs. Rank 1 published `zarr.json`, and `import` later refused the archive.

**Cause.** The last process checked the other shares by their files' versions, however old those records were.

**Fix.** It notes the logs' sizes when it starts, and trusts a version only in a record beyond them. It reads all other files from
the disk. A process that verifies the files of an earlier attempt records them again. So every file of a completed archive was
written or read during the last process's run, as in an export by one process. No check excludes damage that follows it; a
repeated export repairs that, and `import` never commits it.

**Rejected.** Reading all shares in the last process: it needs 8 hours for 60 TB at 2 GB/s, after which its first checks are older
than the records of a parallel export.

**Cost.** None for processes that start together. If they run one after another, the last reads the other shares. A resumed
export appends 48 bytes per verified task to its log, and its last process can repeat checks that another has not recorded yet.

**Test.** `test_last_rank_repairs_damage_that_keeps_the_file_times` in `tests/system/test_archive_durability.py`.
