# One rank's dependency hides a conflict from the other ranks

- **Status: open.** No fix has been tried yet. Also in 0.6.0.
- **Found by** the model tester `counters`.
- **Symptom.** B read a counter. A added 100 in its own run with `commit_async()`, and at once joined an epoch of another run with B.
  B's stale increment committed, and the counter was 1.
- **Cause.** `apply_base_rule` exempts the union of all ranks' dependencies.
- **Possible fix.** Exempt only an epoch that every rank with a base depends on or has read. That also aborts A's own second update of the item.
- **Remedy.** Wait for a commit before joining an epoch of another run.
- **Expected to fail:** `test_dependency_of_another_rank_hides_no_conflict`.
