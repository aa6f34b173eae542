# A failed `import` or clone left an empty container

Status: fixed

**Cause.** The command created the container before it read the data files, and nothing undid that.

**Fix.** A command without a launch writes to `unfinished-COMMAND-RANDOM`, and renames that after its commit. No other program knows the name, so a failure deletes it.
If the final name was taken meanwhile, the error names the container that has the data. SIGKILL leaves the empty temporary container, whose name says what it is.
A launch still creates the container under its final name, because its token and its other ranks refer to it.

**Reverted.** In commit 3999b52 the creating process deleted the container under its final name, unless the log showed a commit, a
credential or another run. That [failed other jobs](failed-import-fails-waiting-import.md), which is worse.

**Rejected.** Verifying the archive first: that reads it twice, and covers no other failure.

**Test.** `test_failed_import_leaves_no_container` in `tests/system/test_archives.py`.
