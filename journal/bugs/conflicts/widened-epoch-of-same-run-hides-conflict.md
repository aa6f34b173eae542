# A large epoch of another client of the run hid a conflict

Status: fixed

- **Found by** the model tester `takeovers`.
- **Symptom:** a stale increment overwrote a commit.
- **Cause:** an epoch beyond the write-set limits became the base of all its objects' keys, for every client of its run.
- **Fix:** a widened write set is never a base, whether or not its epoch was checked.
- **Cost:** an increment aborts if its client has not read since another run's update, even if the large epoch overwrote that key.
- **Test:** `test_large_epoch_of_another_client_of_the_run_hides_no_conflict` in `bindings/tests/test_base_rule.py`.
