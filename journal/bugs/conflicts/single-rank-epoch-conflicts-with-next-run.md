# A job conflicts with its own single-rank epoch after a change of `run_id`

Status: fixed

- **Status:** the needless conflicts are fixed. The rest is kept, as the cost of [a fix for a lost update](changed-run-id-loses-update.md).
  0.6.0 committed such epochs.
- **Found by** the model tester `dependencies`.
- **Symptom:** rank 0 alone committed a key between two checkpoints of a two-rank job. Under a new `run_id`, each epoch of both ranks that updated
  that key aborted with a conflict.
- **Cause:** rank 1 has neither read nor joined that epoch, and an epoch's base is the lowest of its ranks'.
- **Why it stays:** the coordinator receives the same joins and finishes if rank 1 computes the value from its stale state and passes it to rank 0.
  Ignoring the base of a rank that does not write the item would lose that update.
- **Remedy:** each rank opens a snapshot after the change of `run_id`.
- **Needless conflicts:** the model tester `counters` found that a rank that missed one unrelated epoch conflicted in a later run with its own
  subsequent writes. An item's last update was a base only for the same run or the same set of clients.
- **Fix (log format 8):** it is a base whenever all ranks have read or joined its epoch. That is safe now that the other ranks' updates have
  their own check. A client reports the ranges of epochs that it missed, instead of only the last one.
- **Tests:** `test_rank_that_missed_an_epoch_needs_a_snapshot_in_a_later_run` and `test_rank_that_missed_an_unrelated_epoch_updates_its_own_item`
  in `bindings/tests/test_epoch_order.py`.
