# A forked child blocked on the mutex of `ReadItems`

Status: fixed

- **Found by** the model tester `readers`. A regression of [the record of read items](cleanup-after-model-conflicts.md); in no release.
- **Symptom:** a child's `get` on an inherited reader hung instead of raising an error, if a thread of the parent was reading during `fork()`.
- **Cause:** `get_many` and `list_keys` took the lock when they created their task, before the check for a forked process.
- **Fix:** the task takes it when it runs.
- **Cost:** none.
- **Test:** `SharedRunTest.ReadIsRecordedOnlyWhenItsTaskRuns`.
