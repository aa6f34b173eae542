# A second loss sent a restart back before the first loss

Status: fixed

- **Found by** the model tester `markers`.
- **Symptom:** a restart had ended a loss of names, and `before-loss-1` was kept. Later, one overwritten block was lost in the oldest other
  retained epoch. The next restart committed a copy of epoch 1 over 19 intact checkpoints.
- **Cause:** both losses followed the same snapshot, which then combined the first one's `has_lost_names` with the second one's epoch.
  The coordinator therefore omitted all later epochs from the candidates.
- **Fix:** the takeover's [examination of the omitted epochs](recovered-loss-keeps-snapshot.md) starts again at the last full checkpoint,
  and ignores the names that were lost before it.
  It also ignores those before the last restart's copy or rollback, which the model tester `restarts` showed to matter if that checkpoint has a loss too.
- **Cost:** three more requests, and one listing per retained epoch from that checkpoint on, in a restart after a loss.
- **Tests:** `test_second_loss_does_not_revive_the_lost_names_of_the_first` and
  `test_checkpoint_between_an_earlier_restart_and_a_loss` in `tests/system/test_restart_choice.py`.
