# The second checkpoint of a server outage stopped the model

Status: fixed

- **Found by** the model tester `forecasters`.
- **Symptom:** the first checkpoint of an outage aborted as documented. In the second, `require_array` failed with `timeout`.
- **Cause:** the abort cleared the catalog cache, so the next checkpoint began with a lookup. It had no batch yet whose timeout could abort it.
- **Fix:** a read that an update needs aborts a checkpoint when it times out, as an undeliverable batch does. The call then continues as in
  [any aborted checkpoint](aborted-checkpoint-stops-model.md). That also covers the checks of `write_dataset`.
- **Cost:** a program can no longer repeat such a call and still commit that checkpoint.
- **Tests:** `test_lookup_that_times_out_aborts_the_checkpoint` and `test_dataset_of_a_checkpoint_succeeds_without_servers` in
  `tests/system/test_server_outages.py`.
