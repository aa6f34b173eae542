# Aggregation dropped a punch over lost data

Status: fixed

- **Found by:** the model tester `upgrades`.
- **Symptom:** after an accepted loss, an epoch punched the whole array. A held snapshot first read the fill value, and within
  seconds failed with `data_lost`.
- **Cause:** the analysis tested a punched box against the loss marker's empty key, which lies in no box, and dropped the box.
- **Fix:** an object's range tombstones stay as long as a loss marker of their epoch or an earlier one exists.
- **Test:** `ChunkHistoryTest.PunchedBoxStaysAboveALoss`.
