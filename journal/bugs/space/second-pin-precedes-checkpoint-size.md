# A pin after a container's second commit was granted without room for it

Status: fixed

- **Found by** the simulator's `membership` profile, with deferred replication, segments of 8 KiB and no pause between checkpoints.
- **Symptom:** the fifth checkpoint aborted with `no_space`, or the third copies of the fourth never fitted.
- **Cause:** a server estimates the next checkpoint from two installed epochs. The pin arrived before that report, so the forecast had no limit. A report in time had only two thirds of the size, since the deferred copies were missing.
- **Fix:** the second epoch counts from its seal, and twice, up to the size of the first.
- **Wrong guess:** the planned space of index copies. With the workload forced into these conditions, 3 of 120 seeds failed with and without it. Reporting at the seal alone left 5, and both changes none.
- **Cost:** until a third epoch, a container whose second epoch is the smaller one is forecast with up to twice that size.
- **Tests:** `AggregationTest.CheckpointEstimateIsKnownAtTheSealOfTheSecondEpoch` and `CheckpointEstimatorTest.ExpectsTheDeferredCopiesOfTheSecondEpoch`.
