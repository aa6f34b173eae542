# `verify` failed while replicas moved

Status: fixed

- **Found by** the model testers `operators` and `chronicle`, as a lead.
- **Symptom:** during a rebalance, `verify` exited with 4 although every replica was readable.
- **Cause:** it kept its first cluster map, and asked servers that had left the group since.
- **Fix:** after a failed request it fetches the map again, and verifies the new members instead. Corruption on a former member is still reported.
- **Cost:** one more request for the map in each round with a failure.
- **Test:** `test_verify_follows_replicas_that_move`.
