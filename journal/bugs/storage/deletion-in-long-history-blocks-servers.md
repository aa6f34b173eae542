# Deleting one array of a long history blocked all servers

Status: fixed

- **Found by** the model tester of the storage engine.
- **Symptom:** each epoch appended to two arrays, and one was then deleted. Every server computed for 1.3 s in one step with 3,000 segments, and for 6 s with 7,000.
- **Cause:** one step punched all segments, and searched every replica's list for each. A rewind did the same for its epoch limits.
- **Fix:** a replacement passes each replica's list once, and a step punches at most 2,048 segments. A snapshot of the manifest no longer searches a tree for each replica's reference to a segment.
- **Remaining:** some steps are [linear in the references to segments](long-history-has-long-steps.md).
- **Test:** `ManySegmentsTest.NoStepIsLong`, whose `STORAGE_TEST_SEGMENT_COUNT` sets the length of the history.
