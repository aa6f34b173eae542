# An interrupted rollback made every later increment of its client abort

Status: fixed

- **Found by** the model tester `annals`.
- **Symptom:** Ctrl-C ended `rollback()` while the leader was paused, and the rollback's epoch aborted. Each later epoch that was not `independent`
  then failed with "rank 0 has not observed the outcome", although the program had no handle of that epoch.
- **Cause:** a copy observed its ranks' outcome by calling `commit()`, which the signal or a timeout ended too.
- **Fix:** the copy's result counts as the observation. An epoch that opens before the decision treats the copy like any other run. No cost.
- **Test:** `test_later_epochs_do_not_depend_on_an_interrupted_rollback` in `tests/system/test_rollback.py`.
