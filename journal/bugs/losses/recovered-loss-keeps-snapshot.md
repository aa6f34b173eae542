# A restart discarded intact epochs after `loss accept` of recovered data

Status: fixed

- **Found by** the model tester `repairs` as a lead, and repeated on real processes by the model fixer `salvage`.
- **Symptom:** the missing files returned shortly before `loss accept`, so the servers repaired everything. The command still listed the loss and
  kept `before-loss-1`. The next takeover restarted from epoch 1, although `verify` succeeded at epoch 2.
- **Cause:** the snapshot has to precede the acceptance, and says that the later epochs can lack names. Nothing withdrew that statement.
- **Fix:** once no server reports the loss, the command verifies each group. It omits the groups without a marker from its output, and deletes
  the snapshots that it created only for them.
- **Cost:** one more read of a group with a loss, and one of each copy of a recovered group per affected epoch.
- **Test:** `test_acceptance_of_a_loss_that_has_ended_keeps_no_snapshot` in `tests/system/test_losses.py`.

## A snapshot that stays

The snapshot stayed if the command was interrupted, if it existed before, if the group had an earlier loss, or if no member had space for the
repair. If one group recovered and another was lost, their snapshot also kept the first one's `has_lost_names` (a lead of the model tester `acceptance`).

- **Cause:** the takeover skipped the epochs after such a snapshot without any read.
- **Fix:** rank 0 lists the objects and container attributes of each skipped epoch, from the oldest, and adds it to the candidates until a listing
  shows a loss. Markers from before the preceding candidate are ignored. A `loss discard` lists completely, but it retains the epoch before it, which does not.
- **Rejected:** asking only for markers. During an acceptance, a damaged replica has none yet, whereas its listing fails.
- **Cost:** two more listings after a real loss of names, and one per retained epoch after a recovered one.
- **Tests:** the second case of the test above, `test_restart_uses_the_newest_epoch_if_only_the_names_were_recovered`,
  `test_earlier_loss_of_names_does_not_hide_a_recovered_epoch`, and `test_restart_skips_a_discard_whose_lost_epoch_is_released`.

Marking the snapshot only after the acceptance was not built: an interruption would then let a job restart without the lost objects.

**Since 0.9.0,** a snapshot [has no effect on a restart](../../design/restart-choice.md), and the last of these tests is gone.
