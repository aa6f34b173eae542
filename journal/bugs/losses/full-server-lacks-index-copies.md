# A full server has segments without an index copy

Status: open

- **Found by** the model tester of the core, who checked the [argument for the limit](../../design/index-copies.md#limits).
- **Symptom:** a commit that leaves a server only its reserve gets no index copies until space is freed. Only the metric `storage_missing_index_copies` shows it. Damage to such an index gives the member a gap.
- **Effect:** since [a member with a gap supplies the records that others index](../../design/salvage-suppliers.md), a false loss needs index damage in one epoch on every member, or a rewritten record.
- **Cause:** a batch is admitted by its own size, and a copy may not use the reserve.
- **Options,** none of them built:

  | Option | Verdict |
  |---|---|
  | count each finished segment's copy at later admissions | It misses the open segments and the window of small batches, which are the ones that fill the disk. |
  | also count twice the bytes of those | It would close the gap for clients' writes, but refuses epochs of small records that fit. A catch-up would still fill the reserve. |
  | let a copy use the reserve | It takes the space that a catch-up or a deletion needs on a full disk. |

- **Expected to fail:** `IndexCopierTest.KnownIssueAdmissionLeavesSpaceForTheCopy`.
