# The tombstones of objects that only a read-only pin retained counted toward the quota

Status: fixed

- **Found by** the model tester `acceptance`. The [earlier fix](read-only-pin-aborts-checkpoints.md) is incomplete.
- **Symptom.** Each checkpoint deleted 20 tables and created 20 under new names, which used 0.77 MB of a 2 MB quota. While a read-only
  credential pinned every epoch, each deleted table added about 3.6 kB, and epoch 18 aborted with `quota_exceeded` (epoch 10 in 0.6.0).
- **Cause.** An object's tombstone has no `overwrites` of its own, so `add_index_bytes()` attributed each group's `kEraseObject` to the newest
  epoch, although only pinned data kept it live. `kTruncate` and `kPunchBox` took the same path.
- **Fix.** Their index bytes belong to the view before them, as those of a key's tombstone do. In the test, `used_bytes` with twelve pins fell
  from 96.7 to 12.0 kB. The first epoch alone uses 10.9 kB.
- **Cost.** A tombstone that hides only part of a record is not charged while a read-only pin alone retains the view before it.
- **Also seen,** in one run. With key names that changed in each epoch, the pins lowered `used_bytes` from 0.90 MB to 0.48 MB. The test shows the same:
  20.1 kB without pins. That figure probably includes the last epoch's tombstones, which are live until the next analysis.
- **Test.** `ReadOnlyPinTest.TombstonesOfDeletedObjectsUseNoQuota`.
