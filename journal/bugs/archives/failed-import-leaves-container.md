# A failed `import` or clone leaves an empty container (open)

Status: open

Known from the archive guide, which states it.

**Cause.** The command creates the container before it reads the data files, and nothing undoes that.

**Reverted.** In commit 3999b52 the creating process deleted the container after a failure, unless the log showed a commit, a
credential or another run. That [failed other jobs](failed-import-fails-waiting-import.md), which is worse.

**Rejected.** Verifying the archive first: that reads it twice, and covers no other failure. Hiding the container until somebody uses
it: a job whose first rank has opened it would fail in its later ranks. Only a container that is invisible until its first commit avoids
that. It would need an expiry for killed imports, and a rule for a name that is taken meanwhile, and was not built.

**Repeating the command works,** with no `--force` and no deletion: after a damaged archive was repaired, after SIGTERM, and after SIGKILL.
See `test_failed_import_can_be_repeated` and `test_failed_copy_into_a_new_container_can_be_repeated`. Neither needed a change.

**Test.** `test_failed_import_leaves_no_container` in `tests/system/test_archives.py` is expected to fail.
