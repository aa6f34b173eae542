# Shrinks that do not contain each other made a read cubic

Status: fixed

- **Found by** the model tester `connectors`, in the fix of [chunk histories](chunk-history-blocks-event-loop.md).
- **Symptom:** an epoch removed a row, appended a column and wrote it, 2,000 times. Reading those 4 MB took over 60 s.
- **Cause:** each run of each write was tested against each later truncation of its rank.
- **Fix:** consecutive truncations of one chunk grid are intersected into one box.
- **Cost:** none.
- **Test:** `ChunkOverlayTest.CostOfARunDoesNotGrowWithUnnestedTruncations`.
