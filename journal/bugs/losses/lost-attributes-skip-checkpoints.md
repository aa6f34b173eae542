# After two losses, a relaunch loaded step 1 instead of step 19

Status: fixed

- **Found by** a model's study of the recovery code of 0.8.0.
- **Symptom.** Epoch 2 was lost whole under a running job, which wrote steps 3 to 20. One block of step 20 was lost later. The relaunch loaded step 1.
  Deleting `before-loss-1` made it fail instead, and a rollback to step 19 was refused.
- **Cause.** Rewriting an array leaves the loss marker on its attributes, so no later epoch counted as intact, although the job had no attributes.
- **Fix.** The [operator chooses the epoch](../../design/restart-choice.md), and `--omit-lost` makes it copyable.
- **Test:** `test_omit_lost_recovers_a_checkpoint_with_lost_attributes` in `tests/system/test_restart_choice.py`.
