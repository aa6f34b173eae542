# A tree with a link and files below it committed, and could not be restored

Status: fixed

Found by the model tester of the clients. `RESTART` was a symbolic link, and the paths were `.` and `RESTART/*`. Every checkpoint committed, and every restore
of these paths failed.

**Cause.** The link's entry counted as the parent's, so no directory entry conflicted with it at the seal.

**Fix.** The scan refuses a link together with a path below it, for `add_files` and `put-files`. A tree that is already stored is restored by selecting
`RESTART/*`.

**Test.** `test_link_and_a_file_below_it_are_refused` in `bindings/tests/test_file_checkpoints.py`.
