# One bad byte made a server discard intact committed data

Status: fixed

- **Found by:** the model tester `storage`.
- **Symptom:** a flipped byte in the newer manifest deleted the newest epoch's segments. One in a certified segment that was not
  yet installed discarded all later batches.
- **Cause:** an update counted as durable once one manifest file had it. Recovery took any invalid batch for a torn tail, and a
  failed batch export forgot all batches of the group in that segment.
- **Fix:** each update goes to both files. Recovery searches for the batch table behind the damage, and damaged pending segments
  stay readable for a salvage.
- **Cost:** one more write and sync per manifest update; no format change. The valid prefix of a torn segment whose trailer
  reached the disk is fetched again.
- **Remaining:** [damage to the same bytes of both manifests](damaged-manifests-lose-a-copy.md) loses that copy. A [batch table](damaged-batch-table-loses-a-copy.md) has its own fix.
- **Tests:** `DamagedCommitTest`, `DiskDamageTest`, `ManifestLogTest.DamageAnywhereLosesNoUpdate`.
- **Changed tests:** `DamageAnywhereLosesNoUpdate` no longer accepts the previous state. The preallocation test has room for two
  snapshots. `ReadsProbeOneOf1800SegmentsPerEpoch` allowed a commit 16 KiB; it now requires exactly its segment and one block per manifest file, 20 KiB.
