# A dependency hid an earlier update of its run from `base_epoch`

Status: fixed

- **Found by** the model tester `annals`. Also in 0.6.0.
- **Symptom:** A committed epoch 2 as run `job`. B had epoch 3 of that run pending, and opened epoch 4 in another run with `base_epoch=1`.
  Epoch 4 committed, although it did not depend on epoch 2.
- **Cause:** the history has the last update and the last one of any other run. If the last one was a dependency, nothing stood for the
  earlier updates of the dependency's run.
- **Fix (log format 8):** the rule then follows `previous_update_epoch` to the last update of another run that is no dependency. The same
  applies to a dependency with a widened write set. Empty commits and those of the epoch's own run no longer count as such updates.
- **Cost:** one lookup per epoch that it passes, and only after a dependency of another run.
- **Test:** `test_dependency_hides_no_update_of_its_run_from_an_explicit_base` in `bindings/tests/test_epoch_order.py`.
