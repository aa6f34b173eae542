# After one forced rebuild, a later one lost the newest epoch

Status: fixed

- **Found by** the model tester of the recovery.
- **Symptom:** a cluster had recovered from a forced rebuild with differing totals. A later rebuild with all servers reported differing totals again, and blocked every group whose
  records lagged by a second.
- **Cause:** a blocked group kept its outdated digest total when its members returned.
- **Fix:** the leader [restores the true history](../../design/blocked-histories.md), with its total. Once no group is blocked, the totals add up, also after an accepted loss.
- **Sibling,** found by a further model tester: under cluster version 8, transfers end the blocks and leave the totals outdated. After the finalization, each leader checks the rebuilt containers, and logs the correction.
- **Tests:** `OutdatedTotalTest`, `ForcedRebuildTest.LaterRebuildFindsNoDifference`, and `GroupHistoriesTest.TotalsAddUpOnceNoHistoryIsBlocked`.
