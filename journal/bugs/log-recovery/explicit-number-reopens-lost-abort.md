# A program can open an aborted number again while the only coordinator with that abort is absent

Status: fixed

- **Found by** the model tester of the coordinators' fixes.
- **Symptom:** epoch 2 aborts while the servers and one coordinator are down. The other one of the followers gets an old disk, and the two restart without the leader.
  `open_epoch(2)` then succeeds, and can commit. It is a new epoch: no aborted data becomes visible, and `get_next_epoch` never returns that number.
- **Cause:** the leader reported an abort that only a bare majority of the coordinators had stored.
- **Fix:** it [reports an abort only if no restart can lose it](../../design/results-without-witnesses.md). The salvage of aborts is deleted.
- **Cost:** while a record quorum and a coordinator are both missing, the outcome of an aborted epoch is unknown.
- **Sibling:** a released pin returned with the old disk. The returning coordinator now reports its releases with its pins.
- **Tests:** `UnrecordedResultTest`, `MajorityRestartTest.NoResponseRevealsAnAbortThatARestartCanLose`, and `LostEntriesTest.LostReleaseAppliesOnceTheAbsentCoordinatorReturns`.
