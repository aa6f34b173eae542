# The tombstones of objects that only a read-only pin retains count toward the quota

- **Status:** open. No fix was tried.
- **Found by** the model tester `acceptance`. The [earlier fix](bug-read-only-pin-aborts-checkpoints.md) is incomplete.
- **Symptom.** Each checkpoint deleted 20 tables and created 20 under new names, which used 0.77 MB of a 2 MB quota. While a read-only
  credential pinned every epoch, each deleted table added about 3.6 kB, and epoch 18 aborted with `quota_exceeded` (epoch 10 in 0.6.0).
- **Cause,** from reading the code. `LivenessScan::finish_object()` adds no `overwrites`, so `add_index_bytes()` attributes each group's
  `kEraseObject` to the newest epoch, although only pinned data keeps it live. `kTruncate` and `kPunchBox` take the same path.
- **Possible fix.** Record the last epoch whose data a range tombstone hides, and attribute its index bytes to that epoch, as for a key's tombstone.
- **Also seen,** in one run. With key names that changed in each epoch, the pins lowered `used_bytes` from 0.90 MB to 0.48 MB.
- **Test.** `ReadOnlyPinTest.KnownIssueTombstonesOfDeletedObjectsUseNoQuota`, which expects the failure.
