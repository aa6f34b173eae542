# `require_array` failed in a checkpoint that a server outage had aborted

Status: open

- **Found by** the model tester `analysts`.
- **Symptom:** the call blocked for `unreachable_timeout` and raised an error, although the remaining writes should succeed without effect.
- **Cause:** the abort cleared the catalog cache, so the next lookup asked the servers.
- **Fix:** the aborted epoch takes over the cache's entries. Its updates treat any other object as absent, also if a lookup that began
  before the abort fails. Such a rank declares nothing, so that guess is never stored.
- **Second fix:** `write_dataset` and `import_netcdf` listed the catalog and read stored arrays, to check a dataset against them. An aborted
  checkpoint skips those checks.
- **Third fix:** a launch's first checkpoint lists the first page of the catalog, unless the restart has, so `open_array` knows the arrays of earlier launches.
- **Limit:** calls whose result is stored state still need servers: `Epoch::list_objects()` in C++, and `open_array` of an array that the client does not
  know: one beyond the first 8,192 objects, one that another process has since created, or any if the outage began before that listing. Any result without servers would be a wrong answer, so they fail with `timeout`. A lookup that began before the abort still waits for its timeout.
- **Cost:** at most one listing per launch and agent, which delays the first checkpoint by a few seconds during an outage.
- **Tests:** `test_updates_of_an_aborted_checkpoint_need_no_server` and `test_dataset_of_a_checkpoint_succeeds_without_servers` in
  `tests/system/test_server_outages.py`. `test_aborted_checkpoint_opens_an_unknown_array_without_servers` is expected to fail with 8,200 objects.
