# A pattern omitted the files below a linked or unreadable directory

Status: fixed

Found by the model tester of the clients and connectors. `*/restart.bin` committed without `ice/restart.bin` if `ice` was a symbolic link, or its `lstat()` failed
once.

**Cause.** The scan ignored every error and every link among the paths that a pattern does not select itself.

**Fix.** It ignores only `ENOENT`. It refuses a pattern that a shell would match through a link, unless that file is selected by another path. Following the
link was rejected: move mode would then delete files that earlier releases left alone.

**Test.** `test_pattern_omits_no_match_silently` in `tests/system/test_restart_files.py`.
