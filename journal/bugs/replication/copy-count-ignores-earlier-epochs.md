# An incremental checkpoint reported three copies of data that had two

Status: fixed

- **Found by** the model tester of the histories.
- **Symptom:** with one server down, a full checkpoint reported a `min_copy_count` of 2, and a later incremental one reported 3. Two lost
  disks then lost it.
- **Cause:** the count was the minimum over the groups that the epoch had written. `unreplicated_group_count` and `replicated_epoch` ignored
  immediate epochs altogether.
- **Fix:** the leader checks the other groups against the servers' reports, and states the result in the commit; see the
  [design](../../design/copy-counts.md).
- **Test:** `CopyCountCoversTheGroupsOfEarlierEpochs`, `CopyCountCoversAReplicaThatWasLostAfterItsCommit`.
