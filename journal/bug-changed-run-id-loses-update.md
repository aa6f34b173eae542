# A stale increment committed after its client had changed its `run_id`

- **Status:** fixed, except for an update by another rank of the client's own epoch.
- **Found by** the model tester `elections`.
- **Symptom:** A read a counter, B incremented it, and A committed another key, both as one run. A's increment of the stale value then
  committed as a second run.
- **Cause:** A's commit raised its `read_epoch`, because no *other run* had updated anything. That holds only for later epochs of the same run.
- **Fix:** a commit raises `read_epoch` only if no epoch at all has updated anything in between. The outcome has `previous_update_epoch` for
  that, since log format 7.
- **Open:** an epoch that the client joined still counts as read, including the updates of its other ranks. The log does not record which rank
  wrote an item.
- **Tried:** raising `read_epoch` only if the client held all ranks. That closes the case, and repeated Dask writes still commit. But it equally
  aborts a rank that overwrites its *own* item of a job's epoch in another run, which the base rule of 0.4.0 allows, so it was not kept.
- **Cost:** a rank that missed an update [needs a snapshot before it changes its run](bug-single-rank-epoch-conflicts-with-next-run.md).
- **Tests:** `test_commit_in_a_shared_run_hides_no_conflict_from_a_later_run` in `bindings/tests/test_epoch_order.py`.
  `test_update_by_another_rank_conflicts_with_a_later_run` is expected to fail.
