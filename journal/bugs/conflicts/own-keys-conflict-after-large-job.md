# After a large job, a rank conflicted over new keys and its own

Status: fixed

- **Found by** the model tester `schedules`. A regression of [the fix for a changed `run_id`](changed-run-id-loses-update.md); in no release.
- **Symptom:** after an epoch with a widened write set, rank 0 alone could neither add a key to that table nor rewrite its own.
- **Cause:** a widened set counts as an update of every key. The client did not know its own keys beyond its share of the finish either.
- **Fix:** a key that [was not read](cleanup-after-model-conflicts.md) is not checked, and a rank remembers up to 32,768 keys, whatever its share.
- **Limit:** a key that the client has read, and did not write in the last widened epoch, still conflicts: another rank may have updated it.
- **Cost:** a rank of a large job inserts as many keys into its write set as a single writer does.
- **Test:** `test_rank_rewrites_its_own_key_after_a_widened_epoch` in `bindings/tests/test_epoch_order.py`.
