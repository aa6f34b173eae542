# Epochs behind a paused writer delay the commits of other containers

Status: fixed

- **Found by** a model tester who read the seal queue of 0.9.0.
- **Symptom:** with 4,000 groups, one container had an open epoch and 300 finished later ones. A commit in another container then took 30 s instead of 0.05 s.
- **Cause:** `SealQueue` admits all finished epochs in one order, to 12 slots at that group count. An epoch that is not its container's lowest cannot be decided, so it keeps
  its slot for the whole `certification_slot` of 1.2 s.
- **Fix:** only a container's lowest epoch gets a slot.
- **Tests:** `tests/system/test_blocked_epochs.py` and `EnsembleTest.EpochsBehindAnOpenOneDelayNoOtherJob`.
