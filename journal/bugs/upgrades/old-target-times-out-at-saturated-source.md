# The catch-up of a 0.9.0 server could time out at a saturated source

Status: fixed

- **Found by** the model tester of the upgrade, by reading. The simulator showed it with a slow source and 256 writers, but not with 32.
- **Symptom:** the third of three pipelined requests was answered after 30 s, which is its timeout.
- **Cause:** each part waits up to a third of the timeout for the background share. New targets extend their deadlines on `is_preparing_part`, which 0.9.0 ignores.
- **Fix:** parts for such a target do not wait for that share, as in 0.9.0. Until it is upgraded, its catch-up thus slows checkpoints as it did there.
- **Test:** `SaturatedSourceAnswersATargetOfProtocolVersion8WithinItsTimeout`.
