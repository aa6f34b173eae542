# Retained epochs that clear an array block all its servers

Status: open

Found by the model tester `core`.

## How it shows

A container has `retain_count` 3000. Each epoch calls `clear()` on a float32 array of one (100, 100) chunk, and assigns 20 random
elements. There is no fault. The event loops of all three servers stall, the leader suspects them, and commits wait. One epoch of this
container plus one of another took 0.4 s at epoch 230, 1.8 s between epochs 316 and 379, and over 5 s at epochs 476 and 494 (2 of 2 runs).
Without `clear()`, none of 1,500 took over 0.2 s. By calculation the stall grows with the cube of the epoch count, to about 20 minutes at 3,000.

## Cause

From reading: With any range tombstone, `LivenessScan::evaluate_key` calls `evaluate_view` once per retained epoch
(`src/storage/aggregation/liveness.cc:281`). Each call visits all older versions, since an erased version claims no bytes and so the overlay
never completes (`src/storage/read/visibility.cc:126`). `is_erased` (line 38) tests each against all later tombstones, without stopping at
the first match. One key is evaluated in one event-loop step, at every analysis and compaction.

Probable siblings: `delete_object` and re-creation in each epoch; shrinking and punched boxes, which cost far more per test; keys that later epochs lack (`find_visible_update`); salvage.

## Test

`test_retained_epochs_that_clear_an_array_do_not_block_commits` in `bindings/tests/test_known_issues_core.py`.
