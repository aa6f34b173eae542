# A full server had segments without an index copy

Status: fixed

- **Found by** the model tester of the core, who checked the [argument for the limit](../../design/index-copies.md#limits).
- **Symptom:** a commit or catch-up that left a server only its reserve got no index copies until space was freed. Damage to such an index gave the member a gap.
- **Cause:** a batch was admitted by its own size, and a copy could not use the reserve.
- **Fix:** an open segment plans the space of its index and copy, and a finished one keeps that of the copy until it is written. Data and catch-ups cannot take planned space, and the window of small batches counts with its copy too.
  A planned copy may use the catch-up's quarter of the reserve, which also absorbs errors of the estimate.
- **Failed attempt:** shrinking the window on a nearly full disk, instead of estimating its copy. It needs no pass over the records, but changes the segments of every small disk.
- **Cost:** the estimates ignore prefix compression. With values of 16 bytes, a full server refuses data while up to a third of its open indexes and window is still free. That is some MiB per open epoch.
- **Limit:** a deletion, or the compaction that frees its data, can use more of the reserve than a copy may. Their copies follow within 10 s of the freed space. A restart forgets the plans.
- **Tests:** `FullStoreCopyTest`.
