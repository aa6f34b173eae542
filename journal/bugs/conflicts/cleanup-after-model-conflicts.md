# Rank 0's clean-up after a model conflicted with its own job

Status: fixed

- **Found by** the model tester `outages`. A regression of [the fix for a changed `run_id`](changed-run-id-loses-update.md); in no release.
- **Symptom:** after `finish_run`, rank 0 deleted an object in which each rank had written a key, and the epoch aborted.
- **Cause:** any snapshot, even the restart from an empty container, counted as a read of every item, and so did an earlier own write.
- **Fix:** the client records what it reads, and only those items can be stale. A deletion does not depend on the old value, and is not checked.
- **Cost:** a lock, a hash and a B-tree insertion per opened array and read key, up to 32,768 of them.
- **Tests:** `test_update_by_another_rank_conflicts_only_if_the_client_has_read_the_item` and
  `test_later_run_may_replace_what_its_client_wrote_in_a_shared_epoch` in `bindings/tests/test_epoch_order.py`.
