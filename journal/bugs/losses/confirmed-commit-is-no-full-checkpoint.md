# A restart discards an epoch that `rebuild-log --commit` has kept

Status: fixed

- Also in 0.7.0.
- **Found by** the model tester `backups`.
- **Symptom.** After an accepted loss of names, an import committed epoch 3. The log and every server's record of that decision were lost, and
  `rebuild-log --commit` kept the epoch. The next checkpointer said that epoch 3 had lost data, and committed a copy of epoch 1. The snapshot
  `recovered-3` still retains the import.
- **Cause.** Only the log knew that the epoch was a full checkpoint, so the rebuilt `last_full_epoch` is too low, and the loss still counts as current.
- **Rejected.** Counting every such epoch as full would restart a job from an increment that lacks the lost objects.
- **Tried.** The seal order names a full checkpoint, and servers store that beside the digest in the segment's trailer. That makes the test pass. It changes
  the storage format and the commit path, and was not merged for lack of time to test an upgrade.
- **Fix:** a restart [uses the highest committed epoch](../../design/restart-choice.md), and the kept commit ends any restart choice.
- **Test:** `RebuildTest.RestartChoiceSurvivesARebuildUnlessItKeepsALaterCommit`.
