# Damage in different aggregated epochs is declared lost

Status: fixed

[Index copies](../../design/index-copies.md) have replaced the proofs below, whose code and tests are in release 0.8.0. Found by a review of the salvage, and repeated by a model tester.

- **Symptom:** each member lacked another file, every epoch had two intact copies, and the salvage still reported `data_lost`.
- **Cause:** a gap in a compacted segment extended down to the previous retained epoch, since a merged record does not tell which
  epochs wrote its bytes.
- **Fix:** a compaction stores the lowest such epoch in the manifest, as `min_source_epoch`. Transferred segments, and those that 0.4.0
  compacted, have none.
- **Cost:** one optional field per compacted segment; the storage format version stays 5.
- **Tests:** in `SalvageTest`, `CombinesDifferentMissingOutputsOfCompactions` and `DisjointEpochsOfAggregatedStoresAreLostOnlyAfterATombstoneDrop`.

## What failed: a majority instead of the tombstone horizon

A gap also extends up to the member's tombstone horizon, since another member may supply a record whose tombstone this one has dropped.
An attempt kept the gaps narrow if each epoch was incomplete in at most one member, and accepted a record that two members showed.

The model tester `salvage` made it restore deleted data on real servers. Members that aggregate at different times keep different ones of
two redundant tombstones, so gaps in *different* epochs can remove one deletion from two members. With three redundant tombstones, even
unanimity is wrong. The attempt was reverted; `TombstoneOfOnlyOneStoreDoesNotRestoreTheDeletedKey` fails with it.

## A proof by digests

Narrower gaps still overlap if the members lack different segments of one epoch, or have dropped tombstones.

- **Fix:** each manifest has digests of its replicas. If gaps overlap, `RecordMerger`
  unites the readable records, and the result is installed only if it matches one member's digests. Before a salvage, a member also
  fetches the batches of commits that each peer has only in part; the commit digest proves those.
- **Cost:** about 40 bytes per replica in a manifest snapshot and 9 in an edit, up to 14 bytes per merged record, and a hash per record at
  a flush and in an analysis (not timed). A real loss reads each copy eight times instead of once. The new fields are optional.
- **On real processes:** after 41 epochs with merges and deletions, each of three servers lost another file of the last epoch, and one also
  a compacted file. Release 0.4.0 reported `data_lost`. With the fix, 129 replicas were proven, and all data read back exactly.
- **Tests:** `RecordMergerTest`, `DamagedCommitTest.SurvivesDifferentMissingSegments*`, and four former `KnownIssue` tests of `SalvageTest`.
  10,000 seeds of the random test gave no wrong answer. The first merge reported 828 losses that the test's approximate oracle considers false, and
  the digests proved 797 of them complete. Disabling any one of the three comparisons fails a test.

| Option | Verdict |
|---|---|
| a second copy of each index | Not built. It is exact, but doubles the index writes and adds a file per segment. |
| a digest of each segment's records | Not built. The peers drop other dead records, and merge other live ones. |
| a digest of the contents | Not built. An analysis would have to read all payloads. |
| digests of the visible offsets and of their order keys | Chosen. The first does not notice a lost overwrite. The second differed after every merge, until a merged record's order key carried its inputs' share. |

The first version had four flaws. The model tester `damage` found all but the third.

| Flaw | Fix | Test |
|---|---|---|
| Only 8 views were listed, so with `retain_count` 9 the digests covered an unknown, released one. | The list has arithmetic progressions. | `DigestsOutliveTheReleaseOfTheOldestOfManyViews` |
| A record with another damaged piece on each member was missing from the union. | The merger combines the pieces that match their checksums. | `CombinesTheIntactPiecesOfARecord` |
| A peer that ended its own salvage during a proof made it fail, and `data_lost` showed for some seconds. | The first merge is repeated after the proofs. | `ConcurrentSalvageTest` |
| A proof without space hid a real loss, so `loss accept` was refused. | A proof [stores only the indexes](unproven-loss-is-accepted.md). | `ProofWithoutSpaceDoesNotHideTheLoss` |

## Attempts on the remainder

The model fixer `salvage` examined the 31 of those 828 cases. In 21 only `provenance` differed, in 9 the record digest, and in one `visibility`.
Forcing the first 30 gave the right contents, but the same change gave wrong ones within the first seeds of the test.

| Attempt, each one built | Unproven, of 828 | Verdict |
|---|---|---|
| none | 31 | |
| **repeat a failed proof without one other member** | 23 | Kept. It adds no rule: a proof already runs this way while a member is down. |
| ignore gaps above records that the union hides | 30 | Not kept. It needs memory per record. |
| that, and each compaction stores the views in which its output was live | 25, or 18 with the first | Not kept. It adds a stored field and a rule, and a flaw in that rule would restore overwritten data. |
| no merges, so that each byte keeps its order key | 10, of 849 | Not kept. Small writes take 1.46 times their size, above the promised 1.2, and a year of appends scans 33 million entries, with a limit of 7 million. |

- **Cost:** if `visibility` matches or a peer's tombstone horizon prevents the comparison, a real loss reads each copy up to 16 times instead of 8.
- **Tests:** `OmitsTheSourceThatMergedOverwrittenBytes`. 50,000 seeds gave no wrong answer, and left 99 of 4,191 complete unions unproven.
- **On real processes,** before this change, the testers' script lost 1 of 379 cases with another missing file on each member. All three
  files were compaction outputs, and only `provenance` differed.

No exact check exists for the stored data. A merged record's weight is a sum over inputs that every member may have dropped since. If
the record itself is lost, that weight is unknown, and some value of it makes `provenance` match any union, complete or not.

## What the proofs left open

Each case needed gaps that overlap on all three members, and then reported the whole overlap as lost. `OverlappingDamageTest` now repairs all three.

| Case | Test in `RecordMergerTest` |
|---|---|
| No member's `provenance` matches, because merged writes were later overwritten in part, and the union has other merges of them. Salvaged records and the merges of earlier releases differ even without an overwrite. | `KnownIssueDifferentlyMergedOverwritesCountAsLost` |
| An overwritten record of an epoch above all durable view digests has no copy left. Nothing then shows its key, or that it was overwritten. | `KnownIssueOverwrittenRecordWithoutACopyCountsAsLost` |
| No member has digests, since none has analyzed its replica after a transfer or an upgrade. | `KnownIssueUnionWithoutDigestsCountsAsLost` |
