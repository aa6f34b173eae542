# A collective rollback fenced its own job

Status: fixed

- **Found by** the model tester of the fixes, before their release.
- **Symptom:** if rank 0 of the communicator was not one of the job's writers, the job's next epoch failed with `fenced`.
- **Cause:** the takeover spares only a run that the requesting process belongs to, and rank 0 always requested it.
- **Fix:** the rank whose process opened the last epoch requests it. That costs one query and two reductions.
- **Test:** `test_job_continues_after_a_collective_rollback_whose_rank_zero_does_not_write`.
