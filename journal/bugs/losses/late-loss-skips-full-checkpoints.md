# A restart skips the full checkpoints between a loss of names and a damaged newest checkpoint

Status: fixed

- **Found by** the model tester `restarts`.
- **Symptom:** of five full checkpoints, the files of epoch 2 and one block of epoch 5 are lost on all replicas. The restart commits a copy of
  epoch 1, although the objects of epoch 4 are intact. That needs checkpoints that delete and create their objects, or a loss that spares the groups of
  their attributes. Otherwise epoch 4 has lost attributes, and the restart is right to skip it.
- **Cause:** only a full checkpoint shows that a job needs none of the lost names, and the log keeps only the last one. If the loss is accepted
  after several of them, its `recovery_epoch` is that last one.
- **Tried:** the takeover [examines the omitted epochs](second-loss-revives-lost-names.md) from the last full checkpoint and from the last
  replacement. Neither covers this case. Treating every readable epoch as a candidate would restart an increment without the lost objects.
- **Fix:** a restart [no longer infers its epoch](../../design/restart-choice.md). It stops, and the operator chooses epoch 4.
- **Test:** `test_checkpoint_between_lost_names_and_a_lost_block` in `tests/system/test_restart_choice.py`.
