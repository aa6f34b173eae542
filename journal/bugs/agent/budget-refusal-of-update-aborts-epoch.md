# A value that the host budget refused in `update()` aborted the epoch

Status: fixed

- **Found by** the model tester `libraries`.
- **Symptom:** `update()` of a mapping with one oversized value aborted the epoch, instead of changing nothing.
- **Cause:** Python checks the pairs in advance, but only each native `put` checks the budget.
- **Fix:** the largest value goes first, so that a refusal precedes every change.
- **Cost:** one more pass over the pairs, which at first [kept all values in memory](../client/update-holds-whole-mapping.md).
- **Test:** `test_refused_update_changes_nothing` in `bindings/tests/test_budget_refusals.py`.
