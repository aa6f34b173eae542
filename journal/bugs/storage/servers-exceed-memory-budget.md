# Servers took up to 2.7 times their memory budget

Status: fixed

Found by the model testers of the storage and of the network. The peaks are for a budget of 512 MiB.

| Symptom | Cause | Fix | Peak before | After |
|---|---|---|---|---|
| 80 concurrent epochs of small keys | Each open segment could hold 1/32 of the budget in index entries, and a buffer of 1 MiB. | The largest index ends its segment above a common limit, and the buffers shrink with their number. | 1,175 | 175 |
| records of 64 MiB beside a full cache | Each queue admitted one record of any size, a write was in memory twice, and the cache never shrank. | All queues charge [one budget](../../design/memory-budget.md), to which the cache gives way. | 774 | 495 |
| a coded rebuild of partly overwritten chunks | Each request for plain data loaded all versions of its chunk, and hundreds ran at once. Small reads of clients did so too. | A lookup of over 256 versions needs a permit for them. | 795 | 182 |

The third case first seemed fixed by an earlier change: it shows only when one member expands its records much later than the others.
Such a rebuild can still take over 40 s for 15 MB, since each request overlays the whole chunk.

**Tests.** `MemoryBudgetTest`, `ChunkHistoryTest.ConcurrentReadsOfManyRecordsShareTheirMemory`,
`PendingBatchesTest.IndexesOfAllOpenEpochsShareOneLimit`, and the memory tests of
`tests/system/test_resource_limits.py`.
