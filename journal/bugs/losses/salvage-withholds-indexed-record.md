# A salvage reported a loss although a member had the intact record

Status: fixed

- **Found by** the model tester of the core, who checked the argument for [the limit of salvages](aggregated-epochs-declared-lost.md).
- **Symptom:** one member has lost a segment together with its index copy. The other two have lost another segment of the same epoch, but not its index copies. Every record has an intact copy, and yet the status was `data_lost`.
- **Cause:** a member with a gap in an epoch cannot tell which of its records are visible, so its salvage stream withheld them. Here the other members' indexes name the visible records exactly.
- **Fix:** the stream sends them with their order keys, and the merger [uses one only for an unreadable record with the same order key](../../design/salvage-suppliers.md). It needs cluster version 9.
- **Limit:** the [order keys must identify the data](salvage-withholds-rewritten-record.md). If every member has a gap in one epoch, nothing names the visible records.
- **Tests:** `OverlappingDamageTest.MemberWithAGapSupplies*`.
