# A running unmodified model ended a restart choice

Status: fixed

- **Found by** the model tester of the leads.
- **Symptom:** the Slurm guide's job restored epoch 2, and the operator chose epoch 1. The job's `launch` and `put-files` then committed a
  successor of epoch 2, which ended the choice.
- **Cause:** the job had no run before its `launch`, and nothing told the store what it had restored.
- **Fix:** `put-files --restored-epoch` states it, and is required while a choice is pending; see the
  [design](../../design/earlier-runs.md).
- **Test:** `test_model_that_restored_another_epoch_cannot_end_the_choice`, `test_model_that_restored_before_a_rollback_cannot_commit`.
