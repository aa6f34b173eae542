# Deleted values kept their space for minutes beside many keys

Status: fixed

- **Found by:** the model tester `core`.
- **Symptom:** a container with `retain_count` 1 had 2 million small keys, and an epoch deleted 300 values of 1 MiB. A server kept
  345 MiB for 44 MiB of live data for 187 s, although the limit is 1.19 times after 3 s without writes.
- **Cause:** a new record was taken to hide at most its own size, so the analysis waited for 100 us per index entry.
- **Fix:** an analysis records a histogram of the keys' sizes. If the new entries would exceed the space limit by hiding as many of
  the largest keys, the next analysis waits for 2 us per entry, or 20 us while clients write. This covers deletions, punches and
  shorter values.
- **Cost:** a container whose bytes are mostly in a few of its keys is analyzed more often, also if it only grows: by calculation
  for up to a fifth of the time while no client writes, and 2.5% otherwise.
- **Test:** `AggregationTest.FreesDeletedAndShortenedValuesBesideManyKeysOnceWritesEnd`. It replaces a test on real processes that
  passed after the fix, but depended on timing.
