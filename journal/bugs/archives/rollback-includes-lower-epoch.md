# A successful rollback had another run's objects

Status: fixed

- **Found by** the model tester of the leads.
- **Symptom:** one process of a parallel rollback finished its share of epoch 401, and was killed. Another run committed the unused number
  300, whose array then appeared in epoch 401.
- **Cause:** other runs were kept out only while the process that took over or opened the epoch was alive, but a finished rank's exit does
  not abort the epoch.
- **Fix:** the epoch records that an owner opened it. While it is undecided, no other run opens a lower one.
- **Test:** `NoOtherRunOpensAnEpochBelowAnOpenOneOfTheOwner`.
