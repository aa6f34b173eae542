# A commit with `base_epoch` hid a peer's update from the client's next run

Status: fixed

- **Found by** the model tester `dependencies`. Also in 0.6.0.
- **Symptom:** A read a counter, B incremented it, and A committed another key with `base_epoch`, both as one run. A's increment of the stale
  value then committed as a second run.
- **Cause:** such a commit always raised `read_epoch` to its own number, although an explicit base excludes only the updates of other runs.
- **Fix:** it raises `read_epoch` to `base_epoch`, and further only like any commit: if no epoch has updated anything in between.
- **Cost:** that of [the same rule without `base_epoch`](single-rank-epoch-conflicts-with-next-run.md).
- **Test:** `test_commit_in_a_shared_run_hides_no_conflict_from_a_later_run[1]` in `bindings/tests/test_epoch_order.py`.
