# Damage to both manifests, or to a batch table, loses intact records of that server

Status: limit

It remained after [one bad byte no longer discarded committed data](damage-discards-committed-data.md). The model tester of the core asked for its argument. Each case costs one copy, like the loss of one disk.

- **Both manifests.** The server starts empty, and deletes its rewritten segments. Only the manifest has a replica's holes, tombstone horizon and installed epoch, so the segments alone could restore deleted data.
  Refusing to start would keep those files, but no tool can use them, and the server would no longer repair itself, which the fault harness requires. Nor can a salvage [match](../../design/salvage-suppliers.md) rewritten records.
- **A batch table.** No digest then covers the segment's packed batches. A rank that was launched again reuses its order keys, so only the digest shows that a record belongs to the commit.
- **Expected to fail:** `DiskDamageTest.KnownIssueRewrittenRecordsOutliveDamageToBothManifests`.
