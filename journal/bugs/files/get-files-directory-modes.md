# `get-files` did not restore the modes of directories

Status: fixed

Found by the model tester `tools`: stored modes 0700, 3770 and 0555 became 0755, so a private directory was world-readable.

**Cause.** An existing directory was left alone, and a new one kept the owner's bits, because other processes may still write in it.

**Fix.** Every directory gets its mode, plus the owner's bits, before any file is written, and its exact mode after the renames. A
process that is denied access because another has finished adds the owner's bits again, and removes them at its own end. The
mode of another user's directory cannot be set; that is an error only if the files would be more readable than they were stored.

**Cost.** Up to two `chmod` calls per directory. A failed read leaves the new modes.

**Test.** `test_read_only_and_existing_directories_get_their_modes` in `tests/system/test_restart_files.py`.
