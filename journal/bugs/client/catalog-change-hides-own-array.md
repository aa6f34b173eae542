# In an outage, `open_array` of a client's own array stopped the model

Status: fixed

- **Found by** the model tester `outages`. Also in 0.7.0.
- **Symptom:** a checkpoint opened an array that its client had created, and failed with `timeout`.
- **Cause:** a change of any other object outdates all cached catalog entries.
- **Fix:** once a lookup has timed out, which aborts the checkpoint, `open_array` uses the last specification that the client knows.
- **Cost:** in that checkpoint, which stores nothing, the array can have its shape from before another client's resize or deletion.
- **Test:** `test_checkpoint_opens_its_own_array_without_servers_after_a_catalog_change` in `tests/system/test_server_outages.py`.
