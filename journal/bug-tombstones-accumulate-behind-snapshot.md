# Range tombstones accumulate behind a snapshot, and slow every read

Status: open

Found by the model tester `core`.

## How it shows

A named snapshot holds epoch 1 of a (4096, 4096) float32 array with (32, 32) chunks; `retain_count` is 2. Each of 150 later epochs punches the
same eight slabs of 256 rows, and writes ten elements. After 10 s without writes, reading the newest epoch takes 15 to 23 s instead of 0.3 s, and the
leader has suspected servers (2 of 2 runs). Without the snapshot it takes 0.35 s. Shrinking and growing an array in each epoch has the same effect.

## Cause

From reading: A range tombstone is kept if it affects any stored version (`src/storage/aggregation/liveness.cc:267`), even if another tombstone between the
same two retained epochs hides the same bytes. So those of all released epochs stay. Each read and analysis decodes each of them for every chunk
(`ChunkOverlay::apply_truncations`, `src/storage/read/visibility.cc:174`).

Probable siblings: seen once each: `delete_object` in each epoch slows a listing of 10 keys from 0.01 s to 0.35 s after 500 epochs; repeated shrinking also slowed commits without a snapshot.

## Test

`test_read_time_does_not_grow_with_released_punches` in `bindings/tests/test_known_issues_core.py`.
