# A change of the replication mode released the last epoch with three copies

Status: fixed

- **Found by** the model tester of the histories, and that of the leads.
- **Symptom:** after a change to deferred replication, `replicated_epoch` named an epoch with two copies. A change to immediate replication
  released that epoch at once. Two lost disks then left no readable epoch.
- **Cause:** the first deferred commit assumed that its base had all copies, and the opposite change cleared the field without a condition.
  The copy of `epochstore upgrade` also inherited the field from its original.
- **Fix:** the log records in both modes through which epoch all copies exist, and the retained epoch follows from that; see the
  [design](../../design/copy-counts.md).
- **Test:** `ChangeToDeferredRetainsTheLastEpochWithAllCopies`, `ChangeToImmediateKeepsTheReplicatedEpochUntilTheCopiesExist`.
