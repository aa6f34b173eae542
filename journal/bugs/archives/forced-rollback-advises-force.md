# `container rollback --force` advised `--force`

Status: fixed

- **Found by** the model tester `operators`.
- **Symptom:** of several concurrent, forced rollbacks, one lost the race of the takeovers, and its error ended with "or give --force".
- **Cause:** the command added that remedy to every conflict.
- **Fix:** it omits the remedy if the option is given. No cost.
- **Test:** `test_forced_rollback_that_loses_a_race_does_not_advise_force` in `tests/system/test_rollback.py`.
