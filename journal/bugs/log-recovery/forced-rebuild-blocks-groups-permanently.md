# A forced `rebuild-log` lost a confirmed epoch although its servers returned

Status: fixed

- **Found by** the model tester of the recovery.
- **Symptom:** the log was rebuilt with `--force` while two members of some groups were down, and the third had missed commits. After both had returned, the newest epoch was `data_lost`. A
  second rebuild did not help.
- **Cause:** the rebuild listed each unknown retained epoch with an impossible digest, and waited for a member that had installed it. Nobody installs an epoch that did not write the
  group. The returning servers also overwrote their true histories, and discarded their batches of unlisted commits.
- **Fix:** servers keep and report what they hold of such a group, and the leader [completes the rebuild](../../design/blocked-histories.md).
- **Tests:** `ForcedRebuildTest` and `ForcedRebuildPropertyTest`.
