# A stale increment committed after its client had changed its `run_id`

Status: fixed

Fixed in 0.9.0, where [`read_epoch`](../../design/read-epoch.md) replaces the base rule; see `bindings/tests/test_conflicts.py`. The rest describes 0.8.0.

- **Status:** fixed for values that were read from a snapshot.
- **Found by** the model tester `elections`.
- **Symptom:** A read a counter, B incremented it, and A committed another key, both as one run. A's increment of the stale value then
  committed as a second run.
- **Cause:** A's commit raised its `read_epoch`, because no *other run* had updated anything. That holds only for later epochs of the same run.
- **First fix (log format 7):** a commit raises `read_epoch` only if no epoch at all has updated anything in between. An epoch that the client
  joined still counted as read, including the updates of its other ranks.
- **Tried:** raising `read_epoch` only if the client held all ranks. That equally aborts a rank that overwrites its *own* item of a job's
  epoch in another run, which the base rule of 0.4.0 allows.
- **Second fix (log format 8, wire version 7):** the client remembers which items it updated itself (`OwnUpdates`). After it has shared an epoch
  of another run, its finish lists the items that it has neither updated nor read since. The epoch aborts if the last update of such an item
  had several clients, another run and another set of clients. A job that changes its `run_id` and keeps its clients is not affected, nor is
  an item that the client has not read (`ReadItems`), nor the deletion of an object.
- **Rejected:** recording each item's writer in the coordinator. An array has thousands, which share one cached write set.
- **Cost:** a client that has read an item needs a new snapshot before it overwrites another rank's update of it in another run, even if it
  does not use the old value. It keeps up to 131,072 updated and 32,768 read items (about 6 MB) per container, and inserts each into a B-tree.
- **Open:** a value that the client remembers from its own write or has from another client, or an absence that it took from a listing of objects,
  does not count as read, and a deletion is not checked. `base_epoch` covers all of those.
  Counting those [aborted ordinary programs](cleanup-after-model-conflicts.md), whose requests are the same.
  `test_update_by_another_rank_conflicts_with_a_value_that_was_only_written` is expected to fail.
- **Tests:** in `bindings/tests/test_epoch_order.py`, `test_commit_in_a_shared_run_hides_no_conflict_from_a_later_run`,
  `test_update_by_another_rank_conflicts_with_a_later_run`, and the four from
  `test_later_run_may_replace_what_its_client_wrote_in_a_shared_epoch` on.
