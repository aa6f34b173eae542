# A majority restart lost a pin that no witness had recorded

Status: fixed

- **Found by** the model tester of the control plane.
- **Symptom:** a reader pinned while the servers and one coordinator were down. Two coordinators then restarted without the leader, one on an old disk. The cluster became
  healthy, and after the next commit the reader got `snapshot_released`.
- **Cause:** the hold after a restart awaited only absent witnesses. The absent leader had the pin, and its log was overwritten when it returned.
- **Fix:** the hold awaits the coordinators too, which [return the lost pins and renewals](../../design/salvaged-pins.md).
- **Tests:** the pin tests of `LostEntriesTest`; `spec/lost_entries.pml`. The simulator's majority restart now checks every pin, and not only those that two failure domains recorded.
