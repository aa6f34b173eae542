# Damage in different aggregated epochs was declared lost

- **Found by:** a review of the salvage, and repeated by a model tester.
- **Symptom:** each member lacked another file, every epoch had two intact copies, and the salvage still reported `data_lost`.

| Cause | Fix |
|---|---|
| A gap in a compacted segment extended down to the previous retained epoch, since a merged record does not tell which epochs wrote its bytes. | A compaction stores the lowest such epoch in the manifest, as `min_source_epoch`. |
| A gap extended up to the tombstone horizon, since another member may supply a record whose tombstone this one has dropped. | If each epoch is incomplete in at most one member, a tentative record counts only where a second member shows one. A visible record has two complete members, whereas only the member that cannot read the tombstone shows a deleted one. |

- **Cost:** one optional field per compacted segment; the storage format version stays 5.
- **Tests:** in `SalvageTest`, `CombinesDifferentMissingOutputsOfCompactions`, `MajorityOverridesARecordWhoseTombstoneIsDroppedOrUnreadable`
  and `LosesNothingIfAggregatedStoresAreDamagedInDisjointEpochs`.

## Still open

If each member lacks another segment of the *same* epochs, or its directory, the union can be complete too, and is still declared lost.
Nothing records what a missing segment held, and the epoch's digest is gone, so completeness cannot be proved. A proof needs a
checksum of each replica's view at each retained epoch that does not depend on its layout. Transferred segments, and those that 0.4.0
compacted, have no `min_source_epoch`. The test is `KnownIssueDifferentMissingSegmentsOfOneEpochCountAsLost`.
