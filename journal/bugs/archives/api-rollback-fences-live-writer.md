# Without `force`, the API's rollback fenced a live writer

Status: fixed

- **Found by** the model tester of the tools.
- **Symptom:** `container.rollback(1)` aborted the open epoch of a running job that was no owner, although the command refuses that, as the
  guide says of both.
- **Cause:** only the command asked the log to yield to the active run. The library could not, since its caller has often just written.
- **Fix:** a takeover that replaces the contents yields to the live run that it would fence, which is any that the caller does not belong
  to.
- **Test:** `ReplacingTakeoverFencesARunBetweenTwoEpochs`, `test_job_between_two_epochs_is_fenced`.
