# `rebuild-log` missed an uninstalled commit among more than 24 pending epochs

Status: fixed

- **Found by** the model tester of the leads, from the limit of [an earlier fix](rebuild-drops-commit-before-epoch-gaps.md).
- **Symptom:** a group's members crashed with 27 sealed epochs, of which one then committed. After 17 further ranges of commits, the log was lost. The totals differed although all disks were intact.
- **Cause:** a record listed 16 ranges of commits, and the rebuild searched the subsets of only 24 older pending epochs.
- **Fix:** a witness records every range back to the lowest epoch whose digest is still listed in some group. A digest is dropped only after two members have durably installed it, so
  the rebuild needs no search while those answer. The search remains for their absence, and for records of 0.9.0.
- **Rejected:** excluding the record's aborted epochs, since it lists only those above the highest commit.
- **Cost:** about 10 bytes per range in the directives of up to 12 witnesses, while a member is down and epoch numbers have gaps. The log keeps 4,096 ranges.
- **Test:** `SmallCommitTest.RebuildFindsAnUninstalledCommitAmongManyAbortedEpochs`.
