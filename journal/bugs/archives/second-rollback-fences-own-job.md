# A job's second collective rollback fenced it, if it had several writers but not rank 0

Status: fixed

- **Found by** the model tester of the [fences for earlier runs](../../design/earlier-runs.md), which caused it.
- **Symptom:** two collective rollbacks followed each other without an epoch of the job between them. The job's next epoch got `fenced`.
- **Cause:** a takeover spared the last writer only if one of its processes sent the request. The ranks found that process through the active run, which the first rollback had replaced.
- **Fix:** the log keeps the process that opened each recent run's last epoch, and the request states which of those take part in the call. Rank 0 always sends it.
- **Test:** `test_every_run_of_a_job_continues_after_two_collective_rollbacks` in `tests/system/test_rollback.py`.
