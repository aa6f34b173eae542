# `base_epoch` turned off the check for another rank's update

Status: fixed

- **Found by** the model tester `schedules`. 0.7.0 and 0.4.0 lose the update too.
- **Symptom:** A and B shared an undecided epoch in which B added 100. A's increment in another run, with the earlier `base_epoch`, overwrote that.
- **Cause:** the shared epoch was exempt as a dependency, and a rank with `base_epoch` listed no [item bases](changed-run-id-loses-update.md).
- **Fix:** it lists them, with `base_epoch` as its last snapshot.
- **Cost:** that of the same check without `base_epoch`.
- **Test:** `test_explicit_base_conflicts_with_another_rank_of_its_dependency` in `bindings/tests/test_epoch_order.py`.
