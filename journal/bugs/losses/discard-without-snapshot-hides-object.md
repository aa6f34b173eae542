# After `loss discard --no-snapshot`, a relaunch silently lacked an array

Status: fixed

- **Found by** a model's study of the recovery code of 0.8.0.
- **Cause.** A `before-loss` snapshot was the only record that the discard had deleted something, and the option omitted it.
- **Fix.** `loss discard` [lists its deletions, and needs `--force`](../../design/restart-choice.md).
- **Test:** `test_discard_needs_a_confirmation_and_no_pending_choice` in `tests/system/test_restart_choice.py`.
