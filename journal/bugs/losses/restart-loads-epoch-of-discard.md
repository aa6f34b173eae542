# After `loss discard`, a restart loaded a checkpoint without the lost objects

Status: fixed

- **Found by** the model tester `upgrades`, in the fix of [lost data that read as absent](lost-data-reads-as-absent.md).
- **Symptom:** the relaunch silently restarted from the discard's epoch, which lacked an array, although an intact epoch was retained.
- **Cause:** a restart takes the newest epoch that reads without `data_lost`, and the discard deletes whatever would fail.
- **Fix:** if a takeover would go back, the discard first records itself as a loss of names, with the same kind of named snapshot as
  `loss accept`. The restart then skips its epoch, and later ones until a full checkpoint.
- **Failed attempt:** doing so for every discard. The model tester `recovery` showed that one which deleted nothing then hid later
  intact epochs; see `test_discard_that_deletes_nothing_does_not_hide_later_epochs`.
- **Sibling,** found by the model tester `operations`: without a full checkpoint, the commit of such a discard ended the loss, so the
  restart loaded the damaged epoch. It now extends the loss, without lost names; see `test_discard_that_deletes_nothing_keeps_the_restart_before_the_loss`.
- **Rejected:** refusing the discard while such a snapshot exists, which would make operators delete the only intact epoch.
- **Cost:** one more named snapshot, which shares all its data with the discard's epoch apart from the deleted objects.
- **Since 0.9.0,** the operator [confirms the deletions](../../design/restart-choice.md) instead.
- **Test:** `test_discard_needs_a_confirmation_and_no_pending_choice` in `tests/system/test_restart_choice.py`.
