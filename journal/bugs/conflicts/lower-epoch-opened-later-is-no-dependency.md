# An epoch committed without a lower one that its rank opened later

Status: fixed

- **Found by** the model tester `elections`.
- **Symptom:** a rank opened epoch 2 and then 1, or both from threads. Epoch 1 aborted unobserved, and epoch 2 committed.
- **Cause:** dependencies were collected only when a join began, from the joins that had ended.
- **Fix:** each join that ends adds the missing dependencies in both directions. The rank's finish names them, and the coordinator enforces
  them. The first attempt [held the finish in the client](../coordinators/held-finish-disables-timeouts.md).
- **Cost:** new fields in log format 7 and wire version 6.
- **Test:** `test_epoch_depends_on_a_lower_one_that_was_opened_later` in `bindings/tests/test_epoch_order.py`.
