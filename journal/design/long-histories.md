# A server with 56,000 segments

**Problem.** A 15 TB drive holds 56,000 segments. A scan held a 16 KiB index block of each, a lookup loaded all directories at once, and each analysis read every index.
At 16,721 segments a server took 3.7 times its budget of 512 MiB. The goal is 1.1 times at 56,000.

| Option | Verdict |
|---|---|
| charge whole blocks to the cache | 900 MB at 56,000 segments; by calculation |
| release a source's block until the merge reaches it | a reload per entry once several arrays interleave; by calculation |
| **hold parts of blocks, sized by the budget** | built; a part has at least 32 entries |
| one pass for all groups | not built; it would save most of the disk requests below |
| skip the segments that an earlier analysis found wholly overwritten | rejected: older versions then seem live, and a needed tombstone seems obsolete |
| **analyze only the intervals between retained epochs that changed** | built; exact for data, and it keeps all tombstones |
| **store each segment's range of first chunk coordinates** | built; a lookup of an appended row probes 1 of 100 segments in `AppendedRowsTest` |

With 40 retained checkpoints, a commit and a release scan the entries of 3 checkpoints instead of 41 (`PartialAnalysisTest`).

## Result

One run on a busy machine: 56,000 appended rows of 1,300 small chunks, in 30 groups on three servers.

| Phase | Peak MiB | Other |
|---|---|---|
| writing | 420 | median commit 26 ms; opening a view copies the segment list |
| full analysis after a restart | 380 | 110 s of CPU, 3.6 million disk requests |
| a new client reads 200 old chunks | **1,196** | median 88 ms; 1.2 million probes |

**The last row missed the goal;** see [the bug](../bugs/storage/old-rows-exceed-memory-budget.md). The changes were not measured one by one.
