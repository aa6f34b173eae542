# Damage to the same bytes of both manifests loses intact records of that server

Status: limit

It remained after [one bad byte no longer discarded committed data](damage-discards-committed-data.md). The model tester of the core asked for its argument. It costs one copy, like the loss of one disk.

- **Symptom:** the server starts empty, or from an earlier update, and deletes its rewritten segments.
- **Fixed part:** one bad byte anywhere in each file sufficed. Both files have the same messages at the same offsets, so a start now tries each choice between their differing ranges until the frame's checksum matches.
  `ManifestLogTest.DamageToOtherBytesOfBothFilesLosesNoUpdate` shows it.
- **What remains:** damage that overlaps in both files, or that hits a frame header in each. A header has the file's own sequence and checksum, and skipping one could make a stale frame valid.
- **Why it stays:** only the manifest has a rewritten segment's index position, and a replica's holes, tombstone horizon and installed epoch. The segments alone could restore deleted data, so they could only
  [supply](../../design/salvage-suppliers.md) records that others index. That needs a trailer in each, and they would hold the space that the server's repair needs. It was not built.
  Refusing to start would keep the files, but no tool can use them, and the server would no longer repair itself.
- **Expected to fail:** `DiskDamageTest.KnownIssueRewrittenRecordsOutliveDamageToBothManifests`, which damages both headers.
