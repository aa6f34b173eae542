# Steps that are linear in a long history exceed 100 ms

Status: open

- **Found by** `ManySegmentsTest.NoStepIsLong` with `STORAGE_TEST_SEGMENT_COUNT=9000`, once the [quadratic step](deletion-in-long-history-blocks-servers.md) was fixed.
- **Symptom:** with 9,000 segments that each have records of 30 groups, the longest steps took 0.1 s in an analysis and 0.25 s after a deletion, on a loaded machine. Real servers with 3,000 segments and the default groups took
  0.12 to 0.28 s, against 1.3 to 1.5 s before. That is below `suspect_timeout`, but a history of 56,000 segments would exceed it.
- **Cause:** a cursor opens all of a replica's segments in one step. The end of an analysis checks, and a compaction removes, every replica's reference to each segment in one step.
- **Why it stays:** the last two decide what may be freed, and rely on a table that does not change meanwhile. A yield there needs a revalidation, for which there was no time.
- **Expected to fail:** `ManySegmentsTest.KnownIssueOneStepRemovesABoundedNumberOfSegments`, which counts the segments that the end of an analysis removes in one step.
