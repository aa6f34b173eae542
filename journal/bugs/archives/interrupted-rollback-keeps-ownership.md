# An interrupted rollback kept owning the container

Status: fixed

- **Found by** the model tester `histories`.
- **Symptom:** after Ctrl-C during a stall of the coordinators, no run could commit until the process exited.
- **Cause:** the rollback released its ownership with a blocking call, which the same signal cancelled. A failed reduction skipped that call.
- **Fix:** every path that has not released the ownership does so in the background. That request has no timeout, also for an abandoned takeover or checkpointer.
- **Siblings:** `take_over()` kept the ownership if Python raised a signal's exception after the native call had succeeded, and
  `start_checkpointer()` if the reduction after the takeover failed. Both now end it in the same way.
- **Tests:** those named `*_ends_its_ownership` in `tests/system/test_rollback.py`.
