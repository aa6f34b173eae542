# A server that caught up on a deletion kept the dead data

Status: fixed

- **Found by** the model tester of the storage.
- **Symptom:** after a partition of 2 s, one server kept a deleted array of 200 MiB for 226 s. The delay grew with the container's index.
- **Cause:** an analysis recorded the container's retained epochs as analyzed, although a lagging replica had not installed them. After the catch-up, no interval counted as changed.
- **Fix:** installing records, from batches or a transfer, marks the intervals from their first epoch on as changed.
- **Test:** `LaggingReplicaTest`.
