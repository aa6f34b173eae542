# A restart discarded intact epochs after `loss accept` of recovered data

- **Found by** the model tester `repairs` as a lead, and repeated on real processes by the model fixer `salvage`.
- **Symptom:** the missing files returned shortly before `loss accept`, so the servers repaired everything. The command still listed the loss and
  kept `before-loss-1`. The next takeover restarted from epoch 1, although `verify` succeeded at epoch 2.
- **Cause:** the snapshot has to precede the acceptance, and says that the later epochs can lack names. Nothing withdrew that statement.
- **Fix:** once no server reports the loss, the command verifies each group. It omits the groups without a marker from its output, and deletes
  the snapshots that it created only for them.
- **Cost:** one more read of a group with a loss, and one of each copy of a recovered group per affected epoch.
- **Test:** `test_acceptance_of_a_loss_that_has_ended_keeps_no_snapshot` in `bindings/tests/test_losses.py`.

## Still open

Without evidence of the recovery, the snapshot stays, and a restart goes back as the acceptance announced. That happens if the command is
interrupted, if the group has an earlier loss, or if no member has space for the repair, which the command reports as an error. The snapshot also stays if it existed before, as after an
interrupted attempt, since an earlier loss can need it; the test's second case is expected to fail for that. Deleting the snapshot is the remedy.

Marking the snapshot only after the acceptance was not built: an interruption would then let a job restart without the lost objects.
