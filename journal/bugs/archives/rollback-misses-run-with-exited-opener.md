# A rollback did not fence a job whose opening process had exited

Status: fixed

- **Found by** the model tester of the fixes, before their release.
- **Symptom:** the rank that had opened the last epoch was restarted. A rollback then left the job running, whose next epoch undid it.
- **Cause:** the takeover fenced only the active run, which that exit had ended.
- **Fix:** without an active run, it fences the run with several ranks that joined last.
- **Test:** `ReplacingTakeoverFencesARunWhoseOpenerHasExited`.
