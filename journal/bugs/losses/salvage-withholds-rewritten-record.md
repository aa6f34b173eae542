# A salvage reported a loss although a member had the intact, rewritten record

Status: fixed

- **Found by** the developers, as a limit of [the fix for records in batches](salvage-withholds-indexed-record.md).
- **Symptom:** one member has lost a segment together with its index copy, and the other two another record of that epoch. If a transfer or compaction had copied that record on any of them, the status was `data_lost`.
- **Cause:** only records in batches were matched by their order keys.
- **Fix:** rewritten records are matched too, [unless the key can have been reused](../../design/salvage-suppliers.md#rewritten-records).
- **Cost:** a member with a gap sends some merged writes twice.
- **Limit:** nothing shows that the intact record is the visible one if the members have merged it differently, or if the others have since dropped a tombstone or been salvaged. It can be an overwritten version, so the result stays a loss.
- **Tests:** `RewrittenSupplierTest`, and `OverlappingDamageTest.MemberWithAGapSuppliesNoRecordThatASalvageHasRenumbered`, which reads the overwritten bytes without the rule on the horizon. 4,500 seeds of both random damage tests gave no wrong answer.
