# An interrupted rollback kept owning the container

- **Found by** the model tester `histories`.
- **Symptom:** after Ctrl-C during a stall of the coordinators, no run could commit until the process exited.
- **Cause:** the rollback released its ownership with a blocking call, which the same signal cancelled. A failed reduction skipped that call.
- **Fix:** every path that has not released the ownership does so in the background. That request has no timeout, also for an abandoned takeover or checkpointer.
- **Limit:** if Python raises a signal's exception after the native `take_over()` has succeeded, its run stays the owner until it calls that again or exits.
- **Test:** `test_interrupted_rollback_ends_its_ownership` in `bindings/tests/test_rollback.py`.
- **Expected to fail:** `test_takeover_that_is_interrupted_after_the_native_call_ends_its_ownership` in `bindings/tests/test_rollback.py`.
