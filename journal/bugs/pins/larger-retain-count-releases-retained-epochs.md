# A larger retain_count releases epochs that both policies cover

Status: fixed

Found by the model tester `core`.

## How it shows

`retain_count` 2 and the age rule (0.2 s, 60 s) retain epochs 1 to 8, which commit 0.5 s apart. After
`container set NAME --retain-count 100 --retain-by-age none`, or `set_retention(100)`, epochs 1 to 6 are gone for good:
"epoch 1 is not retained: highest_committed_epoch is 8 and retain_count is 100". Likewise, if a name holds epoch 1 of 3 and `retain_count` is
raised to 100, deleting the name releases it. 2 of 2 runs; not if the container has `retain_count` 100 from its creation.

## Cause

From reading: `Retention::apply_settings` (`src/coordinator/state/retention.cc:52`) only trims `newest_epochs_`. It does not extend it by the epochs that
are still retained before it drops those of the former rules.

Probable siblings: an epoch that a pin or deferred replication retains; a new age rule ignores named and pinned epochs.

## Fix

From log format 5 on, a change of settings first extends the newest epochs by those that anything still retains. It costs nothing.
A new age rule still selects only among the epochs of the earlier policy and of the new `retain_count`.

## Test

`test_larger_retain_count_keeps_the_epochs_of_a_removed_age_rule` in `tests/system/test_retention.py`.
