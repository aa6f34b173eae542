# Retained epochs that clear an array blocked all its servers

Status: fixed

- **Found by:** the model tester `core`.
- **Symptom:** with `retain_count` 3000 and `clear()` plus 20 assignments in each epoch, commits of all containers took 0.4 s at
  epoch 230, and over 5 s at epoch 476.
- **Cause:** with any range tombstone, an analysis overlaid all older versions once per retained epoch, and tested each against
  all later tombstones, in one event-loop step.
- **Fix:** each record is evaluated once, in the first view that can show it, for values as for chunks. See
  [the overlay](chunk-history-blocks-event-loop.md).
- **Test:** `ChunkHistoryTest.RetainedEpochsThatEachClearTheArray`. It replaces a test on real processes that passed after the
  fix, but depended on timing.
