# After a power loss, restored files had their size and time, but held zeros

Status: fixed

Found by the model tester of the leads. The host lost power 7 s after `get-files` had succeeded. The new directory existed, and a repeated command refused it.

**Cause.** Nothing was synced, and the file system's journal committed the sizes, times and renames before the data.

**Fix.** `get-files` and `restore_files` sync each file before its rename, and the directories afterwards. A new directory is synced before its own rename.

**Cost.** A restore now runs at the disk's rate; see [the design](../../design/exact-restores.md).

**Test.** `test_files_are_durable_before_they_get_their_names` in `tests/system/test_interrupted_downloads.py`.
