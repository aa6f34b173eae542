# Index design

## Problem

300 million retained records on 12 servers are 75 million per server. They must fit 64 GiB in total,
and a server must restart in 5 s. An index in memory at 50 bytes per record would take 45 GB for the
900 million replicas, and would have to be loaded at each start (reasoned about, not built).

## Two designs on disk

**A, an index per segment (in use).** Each segment has a sorted index of its own payloads and a Bloom
filter per block. A lookup consults every segment's filter. Aggregation reads the indexes and writes
nothing unless it compacts.

**B, merged indexes per replica (a prototype, not in the repository).** Index entries point into any
segment, so aggregation merges a replica's indexes into one without copying payloads, and a lookup
reads one block. It needs no filters, and payloads up to 48 bytes are inline. Its aggregation handled
only key-value records at one retained epoch, and it ran no test but the benchmark's value check.

Method: `epochstore-index-benchmark` (64 groups, 30 epochs of scattered keys, then one that overwrites
10%, then aggregation, a restart and 20,000 random gets twice). One run each on a shared, loaded
machine (load average 50 to 600), so wall times say little; bytes and CPU seconds say more. The memory
budget was 512 MiB, except for A at 75 million, which had a default server's 256 MiB.

| 8-byte values | A, 7.5 M | B, 7.5 M | A, 75 M | B, 75 M |
|---|---|---|---|---|
| load, CPU s | 4.1 | 3.2 | 33 | 34 |
| aggregation, CPU s | 7.7 | 3.3 | 195 | 94 |
| aggregation, GB read / written | 0.38 / 0.15 | 0.21 / 0.15 | 9.2 / 1.5 | 3.9 / 1.5 |
| GB on disk afterwards | 0.20 | 0.15 | 2.1 | 1.5 |
| segments | 17 | 1 | 328 | 6 |
| restart, ms | 8 | 3 | 66 | 61 |
| peak RSS, MB | 199 | 119 | 305 | 208 |
| second pass of gets: CPU µs each | 14 | 57 | 243 | 73 |
| second pass of gets: median µs | 9 | 23 | 327 | 116 |

| 3 M values of 256 bytes (A before inline payloads) | A | B |
|---|---|---|
| aggregation, CPU s | 3.8 | 6.0 |
| aggregation, GB read / written | 0.46 / 0.28 | 3.0 / 0.88 |
| GB on disk afterwards | 0.94 | 0.83 |
| second pass of gets: CPU µs each | 90 | 69 |

## Decision

A stays. It meets the memory and restart targets (12 × 305 MB is 3.7 GB), it rewrites no index for a
full checkpoint, and it had passed the model test and the simulator. B is better with very many tiny
records: A's lookup grows with the segment count, and each of its compaction steps scans all indexes
again (320 million entries for 82 million stored). B is the design to finish if such containers matter.
In the second table B rewrote every segment and A only some, so that table compares policies as much
as indexes.

## Changes to A

| Change | Effect at 7.5 M records |
|---|---|
| restart entries, sort by words, read-ahead for scans, larger compaction steps and the page cache, together | load 7.5 to 4.6 CPU s; aggregation 17.3 to 13.3 CPU s and 4.8 to 0.98 GB read; a warm get 103 to 21 CPU µs |
| payloads up to 32 bytes inline, taken from B (with preallocation and unaligned cache pages) | aggregation 13.3 to 7.7 CPU s and 0.98 to 0.38 GB read; 261 to 202 MB on disk |

At 75 million, aggregation read 36 GB before payloads were inline and 9.2 GB after, with half the
memory budget. The process still peaks 37 MB above the store's budget.

## Fewer passes, and merges by group

A's weaknesses were then reduced without B's pointers between segments. A compaction step may write 64
bytes per index entry of the container, so one step replaces several that each scanned everything. Its
outputs inherit the live sizes of its inputs, which spares the next analysis. A step writes one group
after another, so each replica ends with few segments; 32 segments that are mostly index are merged for
that reason alone. For inline payloads that is a merge of indexes only.

75 million records on an idle 8-core VM, one run each:

| | 906c9fb | 9871701, these changes alone | b9a676c, with smaller entries and holes |
|---|---|---|---|
| entries examined, for 82.5 million stored | 320 million | 165 million | 165 million |
| aggregation until idle, s | 285 | 197 | 154 |
| aggregation, GB read / written | 9.2 / 1.5 | 5.1 / 1.8 | 4.1 / 1.6 |
| first get after a restart, MB read | 20.5 | 2.6 | 2.1 |
| second pass of gets: CPU µs each | 148 | 61 | 107 |
| second pass of gets: disk requests each | 1.16 | 0.98 | 0.97 |

The floor is one pass, and one disk request per get, since the second pass reads other keys and the
index is eight times the cache. CPU times on that VM vary by up to 50% between equal runs; whether that
explains 61 against 107 µs was not established. Containers of larger values keep a lookup cost proportional to their
segment count, which only B would remove.

The first rule for that merge chose segments with at least 8 groups. On a server with hundreds of groups
its outputs would have qualified again, for ever. It now requires a quarter of the groups.

**A loser tree failed.** Commit 1b76d8c merges the indexes with a loser tree whose nodes remember shared
prefix lengths. In three alternating pairs, an analysis of 4 million entries took 1.29 (1.19-1.50) CPU s
against the heap's 1.43 (1.16-1.60) for 3 epochs, and 2.32 (1.40-2.34) against 2.18 (1.57-2.51) for 100. The
heap is less code, and stays.
