# `get-files` deleted the files of another running `get-files`

Status: fixed

Found by the model tester of the tools. Without `flock`, two commands restored into `scratch/member-1` and `scratch/member-2`. The first reported 20,000 files,
and its directory was empty.

**Cause.** Both prepared their directory in `scratch`, and each took any lock file of another launch for abandoned. The owner could still rename a directory
while it was being emptied.

**Fix.** The lock file of a new directory names its target. One for another target is removed only if a lock on the same host proves it abandoned. A directory
is renamed before it is emptied, so an owner that does run fails instead of publishing it.

**Test.** `test_download_without_locks_leaves_another_directory_alone` and `test_directory_that_seems_abandoned_loses_its_name_before_any_file` in
`tests/system/test_interrupted_downloads.py`.
