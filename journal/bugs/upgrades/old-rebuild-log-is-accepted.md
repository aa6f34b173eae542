# `rebuild-log` of 0.9.0 was accepted after the finalization

Status: fixed

- **Found by** the model tester of the upgrade, by reading. No run lost data.
- **Symptom:** the old command ignores the newer fields of the servers' records, so a returning server could have discarded committed batches.
- **Cause:** the coordinator did not compare the command's protocol version with the cluster version of the rebuilt snapshot.
- **Fix:** it refuses such a snapshot with `version_mismatch`, and keeps its empty log for the right command.
- **Test:** `test_rebuilt_log_stays_finalized`.
