# Equal symbolic links with long targets aborted the checkpoint

Status: fixed

Found by the model tester of the leads. Two ranks added a link with a target of 1,100 bytes, and the epoch aborted with "different contents".

**Cause.** The entry was coded or compressed, so the servers could not compare it.

**Fix.** The client stores the entries of the file index as they are. Jobs linked with 0.9.0 keep the abort.

**Test.** `test_ranks_can_add_the_same_link_with_a_long_target` in `bindings/tests/test_file_checkpoints.py`.
