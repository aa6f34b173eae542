# A job conflicts with its own single-rank epoch after a change of `run_id`

- **Status:** kept, as the cost of [a fix for a lost update](bug-changed-run-id-loses-update.md). 0.6.0 committed such epochs.
- **Found by** the model tester `dependencies`.
- **Symptom:** rank 0 alone committed a key between two checkpoints of a two-rank job. Under a new `run_id`, each epoch of both ranks that updated
  that key aborted with a conflict.
- **Cause:** rank 1 has neither read nor joined that epoch, and an epoch's base is the lowest of its ranks'.
- **Why it stays:** the coordinator receives the same joins and finishes if rank 1 computes the value from its stale state and passes it to rank 0.
  Ignoring the base of a rank that does not write the item would lose that update.
- **Remedy:** each rank opens a snapshot after the change of `run_id`.
- **Test:** `test_rank_that_missed_an_epoch_needs_a_snapshot_in_a_later_run` in `bindings/tests/test_epoch_order.py` shows the abort of such a stale
  value, and the remedy.
- **Open:** the model tester `counters` found that the abort is wider than needed. A rank that missed one unrelated epoch conflicts in a later
  run with its own subsequent writes. `test_rank_that_missed_an_unrelated_epoch_updates_its_own_item` is expected to fail; no fix has been tried.
