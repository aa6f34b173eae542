# The cluster was healthy while a removed server was still a witness

Status: fixed

- **Found by** seed 366 of the simulator's `membership` profile. No release had witnesses.
- **Symptom:** commits stopped for good after one disk hung, 0.2 s after the status was healthy. No data was lost.
- **Cause:** a removed, stopped server was still one of three witnesses, whose replacement had only begun. The status omits removed servers, and `node remove` waited only for the groups.
- **Fix:** the status has the problem `witness_removed`, for which the simulator's operator waits too. `node remove` returns once its servers are no witnesses.
- **Test:** `QuorumTest.RemovedWitnessIsAProblemUntilItIsReplaced`.
