# A suspended rollback kept another run's objects

Status: fixed

Found by the model tester `backups`.

**Symptom.** Rank 0 was suspended for `writer_timeout` between its takeover and its join. Another run opened a lower, unused epoch number, such as
one that `cluster rebuild-log` had skipped, and committed late. The rollback succeeded, but its epoch also had that run's array and attribute.

**Cause.** A rollback or import deletes what it lists after its join. It assumed that no other epoch is undecided then, but a silent owner admits other runs.

**Fix.** Before the listing, rank 0 queries the container. A lower undecided epoch fails the call with `conflict`; one that has committed is listed.

**Cost.** One request to the coordinator per rollback or import.

The coordinator [refuses a lower epoch](rollback-includes-lower-epoch.md) that would open after this check.

**Test.** `test_rollback_refuses_a_lower_epoch_that_opened_after_its_takeover` in `tests/system/test_rollback.py`.
