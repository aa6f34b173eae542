# `require_array` failed in a checkpoint that a server outage had aborted

Status: limit

- **Found by** the model tester `analysts`.
- **Symptom:** the call blocked for `unreachable_timeout` and raised an error, although the remaining writes should succeed without effect.
- **Cause:** the abort cleared the catalog cache, so the next lookup asked the servers.
- **Fix:** the aborted epoch takes over the cache's entries. Its updates treat any other object as absent, also if a lookup that began
  before the abort fails. Such a rank declares nothing, so that guess is never stored.
- **Second fix:** `write_dataset` and `import_netcdf` listed the catalog and read stored arrays, to check a dataset against them. An aborted
  checkpoint skips those checks.
- **Third fix:** a launch's first checkpoint lists the first page of the catalog, unless the restart has, so `open_array` knows the arrays of earlier launches.
- **Fourth fix:** that listing continues up to 65,536 objects, and the last complete one is kept when a newer first page replaces it.
  `Epoch::list_objects()` aborts the checkpoint on a timeout, and returns the last known objects, as `open_array` returns the last known shape.
- **Fifth fix:** for an array that the client has never seen, `open_array` repeats its lookup, with a warning at each `unreachable_timeout`. The model then loses time instead of its
  state. The call still fails with `timeout` if the coordinators do not answer either, as the next `open_checkpoint` would.
- **Rejected:** a new listing at each checkpoint whose catalog has changed. A model that appends changes it every time, and each agent would ask half of the servers.
- **Limit:** only servers know an array that the client has never seen: one beyond those objects, one that another process has since created, or any if the outage began before
  the listing. `open_array` then waits. `list_objects()` fails with `timeout` without a complete listing, since `write_dataset` calls it for checks that must not delay the model. A lookup that began before the abort still waits for its timeout.
- **Cost:** at most one listing per launch and agent, which delays the first checkpoint by a few seconds during an outage. Each process keeps its pages.
- **Tests:** `tests/system/test_server_outages.py`.
