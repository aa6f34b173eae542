# After `rebuild-log`, the recovered snapshots aborted a job's checkpoints

Status: fixed

- **Found by** the model tester of the guards.
- **Symptom:** with the recommended quota, the restarted job's second checkpoint aborted with `quota_exceeded`.
- **Cause:** the rebuild names every retained epoch `recovered-EPOCH`, and all named snapshots counted toward the quota.
- **Fix:** those snapshots are flagged, and are uncharged like a [hold](hold-exhausts-quota.md). That needs cluster version 9.
- **Test:** `RebuildTest.RecoveredSnapshotsDoNotCountTowardTheQuota`.
