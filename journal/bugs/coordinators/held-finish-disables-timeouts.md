# A late dependency disabled the timeouts of the lower epoch

Status: fixed

- **Found by** the model tester `dependencies`. In no release.
- **Symptom:** a rank opened epoch 2, then 1, and committed 2. With a slow rank in epoch 1, neither `stall_timeout` nor `epoch_timeout` applied in time.
- **Cause:** the client held the finish of epoch 2 until epoch 1 had committed, so the leader saw no waiting epoch.
- **Fix:** the finish is sent at once and names the late dependencies. The coordinator stores them apart from those of the joins, since the
  base rule must not exempt them: the rank may have written before the lower epoch was opened.
- **Cost:** new fields in log format 7 and wire version 6. A rank learns of such a dependency's abort only after its finish.
- **Test:** `test_finished_epoch_starts_the_stall_timeout_of_a_late_dependency` in `bindings/tests/test_epoch_order.py`.
