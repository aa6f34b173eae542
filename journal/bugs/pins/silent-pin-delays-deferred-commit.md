# A silent fenced pin delayed a deferred commit by stall_timeout

Status: fixed

0.9.0 has [replaced this mechanism](../../design/ordinary-pins.md) and its tests.

- **Found by** the model tester `fences`, in [a fix](takeover-and-rollback-end-pins.md) that was not yet released.
- **Symptom:** with a server down, a deferred epoch that fit the quota only without a killed launch's pin took 120 s to commit.
- **Cause:** the quota check ended that pin only after its wait for deferred copies, which needed the server.
- **Fix:** it ends the pin once a member of a group with unreplicated commits has been down for `lag_timeout`.
- **Cost:** a paused holder loses its pin even if that server would have returned within `stall_timeout`.
- **Tests:** `TakeoverTest.SilentPinEndsBeforeStallTimeoutIfDeferredCopiesNeedAServerThatIsDown` and `SilentPinStaysWhileDeferredCopiesMakeProgress`.
