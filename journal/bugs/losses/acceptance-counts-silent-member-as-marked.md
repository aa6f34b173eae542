# `loss accept` counted a coded member that did not answer as marked

Status: fixed

- **Found by** the model tester of the log's recovery, by reading.
- **Symptom:** the command could return while a member still listed the lost keys, so a following `container rollback --omit-lost` could fail with `data_lost`.
- **Cause:** every answer to the member's verification but `corruption` counted as marked. A failed repair in any container also ended the wait.
- **Fix:** only a successful verification counts. The command does not wait for a member that is down, or while a repair of this container fails, and then names those servers.
- **Test:** `test_acceptance_names_a_member_that_is_down` in `tests/system/test_coded_losses.py`.
