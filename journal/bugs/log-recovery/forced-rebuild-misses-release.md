# After a forced `rebuild-log` had missed a release, no rebuild admitted the returning servers

Status: fixed

- **Found by** the model tester of the recovery.
- **Symptom:** servers that had run slightly longer before a power cut were down at the rebuild. They returned with the only copies of a commit, and refused the log. A second rebuild failed with "it retains epoch 1",
  even with `--force`.
- **Cause:** a release needs no witness, so only they had recorded it. The second rebuild took the first one's `recovered-1` for a sign of another history.
- **Fix:** a rebuild releases each epoch that a record from before the previous rebuild has released.
- **Limit:** the second rebuild is still needed. It still fails if an operator has since named that epoch or chosen it for a restart.
- **Test:** `MissedReleaseRebuildTest`.
