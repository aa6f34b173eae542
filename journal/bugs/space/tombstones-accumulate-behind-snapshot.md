# Range tombstones accumulated behind a snapshot, and slowed every read

Status: fixed

- **Found by:** the model tester `core`.
- **Symptom:** a named snapshot held epoch 1, and each of 150 later epochs punched the same eight slabs. Reading the newest epoch
  took 15 to 23 s instead of 0.3 s.
- **Cause:** a range tombstone was kept if it affected any stored version, even if another one hid the same bytes.
- **Fix:** a tombstone is kept only if it is the newest record above such data in its first view, and no earlier view hides that
  data already. The same holds for the erasure of a key.
- **Cost:** the tombstone horizon rises more often, so a replica that missed such epochs more often gets a full copy.
- **Test:** `ChunkHistoryTest.TombstonesOfReleasedEpochsDoNotAccumulateBehindASnapshot`. It replaces a test on real processes that
  passed after the fix, but depended on timing.
