# A salvage reports a loss although a member has the intact record

Status: open

- **Found by** the model tester of the core, who checked the argument for [the limit of salvages](aggregated-epochs-declared-lost.md).
- **Symptom:** one member has lost a segment together with its index copy. The other two have lost another segment of the same epoch, but not its index copies. Every record has an intact copy, and yet the status is `data_lost`.
  No read returns wrong data, and nothing is discarded until `loss accept`.
- **Cause:** a member with a gap in an epoch cannot tell which of its records are visible, so its salvage stream withholds them (`is_sent_update` and `add_value_change`). Here the other members' indexes name the visible
  records exactly. The journal's argument holds only if every member has a gap, or the records were merged.
- **A fix** would send the withheld, unmerged records as candidates, and let the merger use one only for an unreadable record with the same order key and region. That changes the salvage stream and the
  merger, where an earlier attempt restored deleted data. It was not attempted, for lack of time.
- **Expected to fail:** `OverlappingDamageTest.KnownIssueMemberWithAGapSuppliesARecordThatOthersIndex`.
