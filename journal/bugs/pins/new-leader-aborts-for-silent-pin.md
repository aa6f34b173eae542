# A new leader aborted an epoch instead of ending a silent fenced pin

Status: fixed

0.9.0 has [replaced this mechanism](../../design/ordinary-pins.md) and its tests.

- **Found by** the model tester `fences`, in [a fix](takeover-and-rollback-end-pins.md) that was not yet released.
- **Symptom:** directly after an election, an epoch that fit the quota only without a killed launch's pin aborted with `quota_exceeded`.
- **Cause:** a new leader declares no timeout during `client_reconnection`, so the quota check found no pin to end.
- **Fix:** the epoch waits while a fenced holder's inherited silence is at least `epoch_timeout`. The holder reconnects, or its pin ends.
- **Cost:** that commit waits for up to `client_reconnection`.
- **Test:** `TakeoverTest.NewLeaderAbortsNoEpochForThePinOfASilentFencedOwner`.
