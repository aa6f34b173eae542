# Move mode let other users read the files of a private directory

Status: fixed

Found by the model tester of the guards. A file of mode 0644 in a directory of mode 0700 was readable in `.epochstore-staging-*` until its epoch was decided.

**Cause.** The staging directories had mode 0777, less the umask.

**Fix.** An epoch's staging directory has mode 0700, and its parent at most the mode of the directory that holds it.

**Test.** `test_moved_files_wait_in_a_private_directory` in `tests/system/test_access_rights.py`.
