# `update()` of a lazy mapping held all its values in memory

Status: fixed

- **Found by** the model tester `connectors`.
- **Symptom:** copying a key-value object of 1.5 GB with `update(reader)` ran out of memory.
- **Cause:** to [put the largest value first](../agent/budget-refusal-of-update-aborts-epoch.md), the call made a list of all pairs.
- **Fix:** a lazy mapping is streamed. The first fix made two passes, which [lost pairs](update-drops-pairs-of-wrapped-iterator.md).
- **Cost:** a refusal after its first pair aborts the epoch.
- **Test:** `test_update_streams_the_values_of_a_lazy_mapping` in `bindings/tests/test_budget_refusals.py`.
