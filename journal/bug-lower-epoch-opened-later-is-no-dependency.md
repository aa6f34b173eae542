# An epoch committed without a lower one that its rank opened later

- **Found by** the model tester `elections`.
- **Symptom:** a rank opened epoch 2 and then 1, or both from threads. Epoch 1 aborted unobserved, and epoch 2 committed.
- **Cause:** dependencies were collected only when a join began, from the joins that had ended.
- **Fix:** each join that ends adds the missing dependencies in both directions. The client enforces those itself: it holds the higher epoch's
  finish until the lower one commits, and otherwise aborts it.
- **Cost:** in that case only, the higher epoch is sealed after the lower one's commit.
- **Test:** `test_epoch_depends_on_a_lower_one_that_was_opened_later` in `bindings/tests/test_epoch_order.py`.
