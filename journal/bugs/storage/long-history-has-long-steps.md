# Steps that handled all references of a long history exceeded 100 ms

Status: fixed

- **Found by** `ManySegmentsTest.NoStepIsLong` with `STORAGE_TEST_SEGMENT_COUNT=9000`, once the [quadratic step](deletion-in-long-history-blocks-servers.md) was fixed.
- **Symptom:** with 9,000 segments that each have records of 30 groups, the longest steps took 0.1 s in an analysis and 0.25 s after a deletion, on a loaded machine. They now take 35 and 86 ms.

| Cause | Fix |
|---|---|
| A cursor opened all cached segments of a replica in one step. | It yields after 1,024. |
| The end of an analysis removed every replica's dead segments, and freed their files, in one step. | It yields between replicas, and frees 1,024 files per step. Any subset of the dead versions can go, so only the replica's generation needs a check. |
| It then searched every replica's list for segments that were not counted. | It counts the references between yields, and compares the sums with the table's own counts. |
| A compaction released all of its inputs in one step. | It takes at most 1,024. |

- **Rejected:** yielding between the replicas of a compaction. A rewind can replace an output that only some replicas have installed.
- **Cost:** a compaction of thousands of segments scans the indexes once per 1,024 inputs. The deletion above takes 10 s of CPU instead of 4.
- **Remaining:** a manifest snapshot, the punching of holes and the start of a cursor still pass whole lists in one step, at 30 to 90 ms for these 270,000 references. Longer histories were not measured.
- **Tests:** `ManySegmentsTest.OneStepRemovesABoundedNumberOfSegments`, and the one above.
