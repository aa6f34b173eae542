# A job's second collective rollback fences it, if it has several writers but not rank 0

Status: open

Found by the model tester of the [fences for earlier runs](../../design/earlier-runs.md), which caused it.

**Symptom.** Two collective rollbacks follow each other without an epoch of the job between them. The job's next epoch gets `fenced`. A new `run_id` continues.

**Cause.** A takeover spares the last writer only if one of its processes requests it. `select_takeover_rank` finds that process through the active run, which the first rollback has replaced. No fix has been tried.

**Test.** `test_job_continues_after_two_collective_rollbacks` in `tests/system/test_known_issues.py`.
