# An abort made equal shared copies count as different

Status: fixed

Found by the model tester of the file fixes. `add_files(mode="shared")` raised `conflict` for equal copies if the checkpoint aborted during the call.

**Cause.** The [new comparison](shared-mode-mixes-files.md) used checksums of which a rank omits the rest once it knows of an abort.

**Fix.** After a mismatch, the ranks ask whether any of them knows of an abort, and then succeed without effect.

**Test.** `test_shared_mode_accepts_copies_only_if_they_are_equal` in `bindings/tests/test_file_checkpoints.py`.
