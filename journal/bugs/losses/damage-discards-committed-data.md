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
- **Remaining:** damage to both manifests of a server counts as the loss of its disk, and a damaged batch table loses that copy of
  the segment's packed batches. Only the manifest has a replica's holes, tombstone horizon and installed epoch, so its segments alone could restore deleted data. Refusing to start would keep
  those files, but no tool can use them, and the server would no longer repair itself, which the fault harness requires. Nor can a salvage [match their records](../../design/salvage-suppliers.md), since they are rewritten ones.
  Without the table, no digest covers the packed batches. A rank that was launched again reuses its order keys, so only the digest shows that a record belongs to the commit. Each case costs one copy, like the loss of
  one disk. `DiskDamageTest.KnownIssueRewrittenRecordsOutliveDamageToBothManifests` shows the first, and is expected to fail.
- **Tests:** `DamagedCommitTest`, `DiskDamageTest`, `ManifestLogTest.DamageAnywhereLosesNoUpdate`.
- **Changed tests:** `DamageAnywhereLosesNoUpdate` no longer accepts the previous state. The preallocation test has room for two
  snapshots. `ReadsProbeOneOf1800SegmentsPerEpoch` allowed a commit 16 KiB; it now requires exactly its segment and one block per manifest file, 20 KiB.
