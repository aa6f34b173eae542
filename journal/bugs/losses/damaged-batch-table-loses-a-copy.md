# A damaged batch table lost a server's intact packed batches

Status: fixed

- **Found by** the model tester of the core, who asked for the argument behind this limit of [an earlier fix](damage-discards-committed-data.md).
- **Symptom:** a server restarted with a committed segment that it had not installed yet. After one bad byte in the batch table, even a salvage ignored the segment's packed batches.
- **Cause:** only the table had their digest. A rank that was launched again reuses its order keys, so only the digest shows that a record belongs to the commit.
- **Fix:** such a segment has a copy of each group's digest before its index. With it, a restart keeps the segment for a salvage, like one with a damaged batch.
- **Rejected:** the digests in `SegmentInfo`, which would stay in the manifest for the segment's whole life.
- **First attempt:** the copy counted as dead space, so that aggregation rewrote every tiny segment. `SegmentInfo` now has its size.
- **Cost:** 28 bytes per group, and 29 more, in each segment with packed batches. It is a padding frame, which release 0.9.0 skips, so it needs no gate.
- **Limit:** the segment's index must be intact, and so must its `SegmentInfo` unless the manifest lists it.
- **Tests:** `BatchTableDamageTest`.
- **Changed test:** `DamagedBatchTableLosesAllBatchesOfTheGroup` finds the table by its digest, and so now damages the copy too.
