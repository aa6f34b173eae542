# One rank's dependency hid a conflict from the other ranks

Status: fixed

- **Found by** the model tester `counters`. Also in 0.6.0.
- **Symptom.** B read a counter. A added 100 in its own run with `commit_async()`, and at once joined an epoch of another run with B.
  B's stale increment committed, and the counter was 1.
- **Cause.** `apply_base_rule` exempted the union of all ranks' dependencies.
- **Fix (log format 8, wire version 7).** Each finish lists the epochs that its client has neither read nor joined, and those are not exempt.
  A snapshot counts until `commit()`. A client that has neither read nor committed anything lists none, so new ranks can follow a setup
  epoch that is still undecided.
- **Cost.** A's own second update of the item aborts too while B is stale, as it always did if A waited for its commit. A finish grows by
  about 20 bytes, and by a few per missed range.
- **Tests.** `test_dependency_of_another_rank_hides_no_conflict` and the next two in `bindings/tests/test_epoch_order.py`.
