# Damage in different aggregated epochs is declared lost

Status: fixed in part. Found by a review of the salvage, and repeated by a model tester.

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

## Still open

Each case needs damage on all three members, and reports a loss although the union of the copies is complete.

| Case | What a fix needs | Test in `SalvageTest` |
|---|---|---|
| The gaps are in different epochs, but members have dropped later tombstones. | A record of the keys whose tombstones were dropped. | `KnownIssueTombstoneThatIsDroppedOrUnreadableCountsAsLoss` |
| Each member lacks another segment of the same epochs. | A checksum of each retained view that does not depend on its layout. | `KnownIssueDifferentMissingSegmentsOfOneEpochCountAsLost` |
| Two members have an intact record within the epochs of a gap, and the third cannot read its payload. Found by `salvage`. | An identity of records across members. The order key is none, since a salvage renumbers records. | `KnownIssueGapWithholdsAnIntactValueOfAnEnclosedEpoch` |
