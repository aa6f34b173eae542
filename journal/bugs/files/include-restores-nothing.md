# `get-files --include` succeeded without the requested file

Status: fixed

Found by the model tester of the clients and connectors. With the stored `--rank-count`, a rank asked for another rank's file, and the command restored 0 files.

**Cause.** An include was checked against all trees, before the rank's tree and the excludes were applied.

**Fix.** It is checked afterwards.

**Test.** `test_include_that_restores_nothing_is_an_error` in `tests/system/test_restart_files.py`.
