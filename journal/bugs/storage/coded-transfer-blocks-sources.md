# A coded rebuild blocked its sources for up to a minute

Status: fixed

- **Found by** the model tester of the codes.
- **Symptom:** a job wrote chunks as 2,048 columns with 4+2. Once a commit released an epoch during a rebuild, up to four healthy servers stopped answering, and commits took 35 to 61 s.
- **Cause:** each freed record looked up and overlaid all versions of its chunk, which is quadratic. All records of a part did so concurrently, each with a slice of its own in every step of the event loop.
- **Fix:** one overlay per chunk, epoch and view finds the visible records. That result never changes, so it also serves the chunk's later parts. One conversion at a time holds an overlay.
- **Limit:** a record that the transfer must expand, or whose chunk shows a merged write, still takes an overlay of its own, in slices.
- **Test:** `ManyRecordsTest.TransferOmitsTheFreedColumnsOfAChunkInShortSteps`.
