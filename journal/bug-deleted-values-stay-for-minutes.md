# Deleted values keep their space for minutes beside many keys

Status: open

Found by the model tester `core`.

## How it shows

A container with `retain_count` 1 has 2 million small keys, and then gets 300 values of 1 MiB. 15 s later an epoch deletes those with `delete_keys`.
A server keeps 345 MiB for 44 MiB of live data (2 of 2 runs; for 187 s in the one that waited), although the documented limit is 1.19 times after 3 s
without writes. With 2,000 small keys the space returns in 1 s.

## Cause

From reading: `estimate_hidden_bytes` counts a deletion by its own size, and few deletions do not make an analysis urgent. It therefore waits for 100 us per
index entry (`src/storage/aggregation/aggregation_schedule.cc:10`, 18 and 54).

Probable siblings: punches of few chunks; a short value that replaces a long one.

## Test

`test_deleted_values_are_freed_beside_many_keys` in `bindings/tests/test_known_issues_core.py`.
