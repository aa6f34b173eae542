# The record of read items exempted too much

Status: fixed

- **Found by** the model tester `readers`, in [that record](cleanup-after-model-conflicts.md).
- **Symptom:** an epoch with `base_epoch` overwrote another rank's update if a second client had read the value. After a missed epoch, a client
  deleted a table with another rank's new key, which 0.7.0 refused.
- **Cause:** unread items and deletions were exempt in every case.
- **Fix:** they are not with `base_epoch`, nor for the epochs after a missed update. There, only the client's own updates are a base.
- **Cost:** as in 0.7.0, a clean-up of other ranks' items needs a snapshot if another job has committed meanwhile. Unlike in 0.7.0, it also aborts
  if it overlaps the job's undecided last epoch, as the model tester `closers` showed. That is kept, since the old bug lost updates.
- **Kept:** attributes are read together, so one that the program never used can conflict. The manual says so.
- **Test:** `test_deletion_conflicts_with_another_rank_after_a_missed_epoch_or_an_explicit_base` in `bindings/tests/test_epoch_order.py`.
