# An aborted checkpoint waited for `unreachable_timeout` per object

Status: fixed

- **Found by** the model tester `outages`. A regression of the [second fix for assumed specifications](aborted-checkpoint-guesses-array-spec.md); in no release.
- **Symptom:** with 9,000 arrays and all servers down, each `require_array` of a new name blocked for the whole timeout.
- **Cause:** a listing from before the outage counted as proof that the servers answer, so a name beyond its 8,192 entries was looked up.
- **Fix:** such a name counts as unknown.
- **Cost:** in an aborted checkpoint, such an array reports the defaults for omitted fields even while the servers run.
- **Test:** `test_aborted_checkpoint_awaits_no_name_beyond_the_first_catalog_page` in `tests/system/test_server_outages.py`.
