# Runs in another container disabled `writer_timeout`

Status: fixed

- **Found by** the model tester of the guards.
- **Symptom:** after 1,024 runs in another user's container, a rank that died between two epochs cost `stall_timeout`.
- **Cause:** the limits on the recorded runs and ranks, which the manual lists per container, applied to the whole cluster.
- **Fix:** they apply per container. To save memory, a takeover erases the runs that its generation fences.
- **Test:** `RunsOfAnotherContainerDoNotDisableWriterTimeout`.
