# The finalization made a deferred container release its last epoch with three copies

Status: fixed

- **Found by** the model tester of the fixes, before their release.
- **Symptom:** with one server down at `cluster finalize-upgrade`, `replicated_epoch` became 0, and later commits released that epoch.
- **Cause:** the new `replicated_through` began at 0, and the reports could not raise it without that server.
- **Fix:** the finalization converts what the log already knew of each deferred container.
- **Test:** `DeferredContainerKeepsItsReplicatedEpochThroughTheFinalization`.
