# Small records on the write path

## Problem

`scatter` and `keys` (256-byte values) wrote at 38% of the roofline with a write amplification of 1.2 to 1.6. With 20,000
ranks on 400 servers some commits took 7 to 14 s. Each pending batch took 70 to 150 bytes outside the memory budget.

A 1 GB epoch of 2,000 ranks has 500,000 batches of 2 KB, with 4 million records in `keys` and 2 million records of 8 runs
in `scatter`. To write 500 MB/s, 12 single-threaded servers may use 24 CPU s/GB. `blocks` takes 2.7 of those, which
leaves 1.8 µs per record and replica in `keys`, for writing, aggregation and reads together.

All figures are from an idle 8-core VM that runs every process, with a sustained roofline of 520 MB/s:

```
epochstore-bench checkpoint --servers 12 --writers 2000 --writer-processes 50 --readers 30 --epochs 4 \
  --epoch-bytes 1000000000 --value-bytes 256 --skip-restart --pattern P
```

## What to store of a small batch

| Option | Verdict |
|---|---|
| the encoded batch and an index (format version 3) | Keys and regions are stored twice, with 50 bytes of framing. |
| one batch per rank and server, or per process | Only reasoned about. Digests and repairs are per group, and neither gains with 400 servers and one rank per process. |
| an index per window, so that a scan recovers each | Only reasoned about. A lookup would consult four times as many indexes. |
| payloads only; a repair rebuilds the batch | Chosen. |

The batch table lists each packed record's position in the index, for 2 bytes. A range of sequences per batch would be
smaller, but is ambiguous: a rank's large records overtake its staged ones. The table has one hash sum per group instead
of 16 bytes per batch, so a restart that finds a batch in two segments must rebuild it to subtract its hash.

The cost: a scan cannot recover packed batches from an unfinished segment. They were never reported as durable, but
version 3 kept all but the last 350 ms of them across a process crash. Now an epoch aborts if all three replicas of a group
crash while they hold the same batch in an unfinished segment, as it always did with three power losses. To narrow that,
small windows stay verbatim, and a packed segment ends after 2 s without heavy traffic.

## Memory

A rank used to number its batches across all groups, so a server saw no ranges. Bitmaps of those numbers would still
grow with the batches, and a limit would refuse real jobs: a server's share of 60 TB is 18 million batches of 2 KB. Ranks
now count per group, and a server keeps one 4-byte counter per rank and group. A repair reads locations from the batch
tables. `PendingBatchesMemoryTest` checks that 300,000 pending batches take under 0.1 bytes each.

## Each change

Without readers. Other work landed between the steps, so CPU figures are those of the functions concerned in a profile,
in seconds per user GB, one run each.

| Change | Gain |
|---|---|
| packing | write amplification 1.199 to 1.098 (`scatter`) and 1.256 to 1.070 (`keys`); peak RSS 182 to 118 MB. The write rate barely moved (280 to 280, 382 to 415 MB/s), because aggregation dominated. |
| counters instead of a table of locations | `keys`: about 0.7 to 0.1 |
| index sort by group and object, then a radix sort from the first differing byte | `keys`: about 1.2 to 0.4 |
| inline varints and record decoding, and a branch-free varint for region gaps | `scatter`: 2.8 to 0.4 in the decoders, part of which moved into their callers and to aggregation's own changes |
| `memcpy` instead of `std::ranges::copy`, prefetching and no copy of `Record` in packing | `scatter`: none overall (1.8 to 1.9 with `memmove`): the copies wait for memory either way |
| prefetching in the client's loops over batches | `scatter`: 0.43 to 0.14 |
| a dense 64-bit sort key for index lists | `scatter`: 0.58 to 0.40 |
| open addressing for sessions | 20,000 ranks on 100 servers: 21 to 9 |
| flags for repeated fields of index entries | `keys`: write amplification 1.066 to 1.027, at a cost of 0.3 in the encoder; `scatter` 1.098 to 1.096 |
| the session's index reused for the batch table | it was an eighth of a seal's samples with 20,000 ranks; not measured afterwards |
| windows written per group, and indexes encoded in steps | shortens stalls of the event loop; not measured by itself |

## Together

Before is commit becde27 and after is 1b76d8c, which also has the changes to aggregation, reads and sockets. One figure
per run. Three more runs overlapped with another benchmark and are left out.

| Shape | MB/s before | after | Server CPU s/GB before | after | Write amplification before | after |
|---|---|---|---|---|---|---|
| `scatter` | 188, 272, 256 | 391, 344 | 28, 17, 18 | 12, 14 | 1.20 | 1.096 |
| `keys` | 244, 243 | 338, 358 | 23, 20 | 15, 14 | 1.23 | 1.027 |
| `scatter`, 300 MB epochs | 160 | 264 | 32 | 18 | 1.66 | 1.14 |
| `keys`, 300 MB epochs | 180 | 269 | 29 | 18 | 1.58 | 1.034 |
| `scatter`, one epoch of 2.5 GB | 393 | 495 | 7.2 | 5.3 | 1.13 | 1.086 |
| `keys`, one epoch of 2.5 GB | 349 | 457 | 10.6 | 7.7 | 1.14 | 1.012 |
| `scatter`, 400 ranks in 400 processes, 200 MB, no readers | 184 | 253 | 22 | 14 | 1.16 | 1.082 |
| `keys`, the same | 212 | 266 | 20 | 14 | 1.16 | 1.032 |

## Remaining limits

**Write rate.** The standard shape reaches 65 to 75% of this VM's roofline, where `blocks` writes 501 MB/s. The limit is
the 8 cores: servers and writers together take about 20 CPU s/GB, which allows 400 MB/s. With a core per server, 14 s/GB
allows 850 MB/s; that is computed, not measured. The write path's own functions take about 4.5 s/GB in a server, of which
the three copies (window, frame, staging buffer) take 1.1 and the hashes 0.8.

**Write amplification of `scatter` misses 1.05.** A record has 8 runs of 64 bytes on average. Its region takes about 29
bytes, and its entry and share of the batch table 21. A run's gap and length have about 19 bits of entropy, so even an
entropy coder with nothing but a checksum and the rank per record gives 1.048.

## The long commits

With 20,000 ranks on 400 servers, on 8 cores instead of 32, the old code's third commit took 7.0, 7.0 and 8.2 s in three runs.

The first guess was a skipped replica that is repaired with one disk read per batch. It was wrong: pausing one of 100
servers for 1.5 s every 4 s left the old commits at 0.5 to 1.1 s. Profiles of two long commits showed almost no repair.
The seal ended within 2 s, and the rest was analysis and compaction. Those began on every server 50 ms after it had
installed the epoch, on the cores that coordinators and ranks needed to deliver the decision.

A long analysis now starts 0.3 to 0.8 s after a commit ([aggregation](aggregation.md)), and the seal does less. The commits
of one run took 0.97 to 1.18 s, against 1.6 to 8.2 s; three runs of earlier steps had 1.3 to 2.5 s. The target of 250 ms on
32 cores is probably still missed. A seal costs each server about 10 ms of CPU for 35,000 entries, which is 125 ms for 400
servers on 32 cores, on top of the 235 ms of `tiles`. With a core per server it adds only those 10 ms.
