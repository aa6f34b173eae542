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

## Against the corrected roofline

On 32 cores, `scatter` and `keys` wrote 17 and 22% of a roofline of 1,476 MB/s, at 12 to 14 server CPU s/GB. The guess was
that the 12 event loops were the limit. **It was wrong**: they were 40 to 65% busy, and `/sys/block/vda/stat`, sampled every
25 ms, showed requests in flight for all of an epoch but the 100 to 150 ms around its commit.

Standard shape, one run per row, on 32 cores. The disk's rate for new files drifted between 1.5 and 3 GB/s within the hour.

| Run | Write, MB/s | Server CPU s/GB | Disk writes + reads, GB/s | Requests in the device queue of 256 |
|---|---|---|---|---|
| `blocks`, for reference | 1,001 | 2.7 | | |
| `keys` without readers | 829 | 8.1 | 2.9 + 0 | 20 to 45 |
| `keys` | 560 | 13.6 | | |
| `scatter` | 738 | 10.2 | 2.6 + 0.4 | 50 to 250 |
| `keys`, 30 minutes later | 407 | 13.2 | 1.3 + 0.55 | 256 |
| `scatter`, the same | 519 | 9.2 | 1.9 + 0.4 | 50 to 240 |
| `keys` on tmpfs: the first epoch, without reads; the second | 1,320; 800 | | | |
| `scatter` on tmpfs: the first epoch; eight epochs | 1,190; 971 | | | |

The later epochs of `keys` on tmpfs wrote only 480 MB/s. They bound nothing, since 38% of their CPU time zeroed new pages.

### Bounds

- **The readers of `keys` take a quarter to a third of the disk.** Their "64 KiB read" is 256 keys, each in another
  page. The disk serves 49,000 to 59,000 pages a second, or 1.8 to 2.2 GB/s ([read path](read-path.md#on-32-cores)), and the
  readers took 0.55 GB/s while achieving only 150 of their 600 reads a second. That leaves the writes at most 70 to 75% of the
  disk's time. The readers of `scatter` take a sixth by the same calculation.
- **The disk idles around a commit** for 100 to 150 ms, against the 680 ms that the roofline needs for an epoch. With the
  readers' share, that allows about 65% (`keys`) and 72% (`scatter`) of the roofline for 1 GB epochs. This is computed.
- **CPU is the next limit.** With the disk replaced by tmpfs, both patterns exceed 75% of the roofline (1,107 MB/s) only
  without readers. A cold get costs a server 45 µs per key, two fifths of it in the kernel, so the readers of `keys`
  add 4.8 s/GB.
- **A record of `keys` costs 690 ns per replica**, and no part dominates: kernel 135, index sort and encoding 115, copies 78,
  packing and index entries 76, payload and batch hashes 60, `malloc` 40, per-batch bookkeeping 40, aggregation 25,
  validation 25.

### Each change

On the 8-core VM, whose speed drifted by up to 50% between runs of one binary. Gains are therefore those of the functions
concerned, in profiles of alternating runs. No change alters the stored bytes.

| Change | Gain | Kept |
|---|---|---|
| Packing indexes each record in its only pass over the window, and prefetches the next batch in parts | `pack_batches`, s per 3 GB: `keys` 1.58 to 0.97, `scatter` 1.30 to 0.88 | yes |
| The packed buffer is written without the staging copy | `memmove`: `keys` 2.43 to 1.98, `scatter` 2.61 to 2.10 | yes |
| Window buffers in powers of two, cached blocks in multiples of 512 bytes. glibc walks a list with one node per distinct size of large free blocks. | the allocator in `keys` with readers: 4.7 and 5.2 to 3.9 and 4.2 s of 36. Coalesced blocks keep the walks at 40% of `_int_malloc`. | yes |
| Window buffers from the buffer pool | none | no |
| jemalloc, preloaded | The allocator's 5.3 to 6.1 s of 39 became 1.8, but kernel time grew by as much: 13.1 and 13.6 s/GB became 14.3 and 12.9, with 15% more RSS. mimalloc, `tcache_count=1000`, `mxfast=0` and `hugetlb=1` were within the noise too. | no |
| Inline copies of short keys and regions, and a later key hash, in the index encoder | 5% in a microbenchmark of 100 ns per entry, but `add_entry` took 15 to 25% longer in a server | no |
| A key buffer that never shrinks in `BlockDecoder` | none, at 17 to 26 ns per entry | no |
| Yielding during the seal's index encoding, so that the last windows are written meanwhile | none on 32 cores: commits of 140 and 104 ms became 135 and 110 | no |

Together, with the changes to lookups ([read path](read-path.md#on-32-cores)), aggregation and disk submission: commit
73dfcab against 62eba88, alternating, `--epochs 3`, median (range) of six runs for `keys` and three for `scatter`.

| | MB/s before | after | Server CPU s/GB before | after | Commit, ms, before | after |
|---|---|---|---|---|---|---|
| `keys` | 410 (380-461) | 418 (387-475) | 12.2 (10.5-13.6) | 11.7 (10.5-12.9) | 129 (113-154) | 146 (124-157) |
| `scatter` | 428 (419-454) | 420 (416-466) | 11.0 (10.0-11.3) | 10.5 (8.8-10.5) | 97 (77-112) | 121 (106-122) |

The 4% of CPU is within the noise, and the write rate did not move. The longer commits are unexplained. Packing alone did not
lengthen them (100 and 104 ms before, 87 to 104 after, without readers).

Not built: packing and encoding on a second thread, which could take 2.3 s/GB off the event loop once a disk is faster than
that loop; and caching pages when they are written, which helps only while an epoch fits the cache.

## One batch per server

The goal was 6 s/GB for `keys` and `scatter`, by sending each server one batch instead of one per group. **It was not built, because batches are not where most of the time goes.**
These profiles are of eight servers on tmpfs and two epochs of 500 MB, on a fully loaded machine. They leave out the threads that write to tmpfs.

| Event loops, s/GB | Records per batch | Total | Functions that run once per batch | Aggregation |
|---|---|---|---|---|
| `keys`, 2,000 ranks | 12 | 12.7 | about 1.5 | about 3 |
| `keys`, 20,000 ranks, as in the main job | 1.2 | 23.8 | about 7 | about 3 |
| `keys`, 2,000 ranks and 1,536 groups per server | 1 | 38.9 | about 20 | about 3 |

A batch per server could thus save an eighth of the first row. It would not remove the cost of the others either: the digests and repairs need a hash and a key for each rank and group, because no
two servers have the same groups. That cost was mostly searches of trees and allocation, which these changes lower without a new format:

| Change | Gain by itself, in concurrent runs |
|---|---|
| a hash table of an epoch's groups, one reading of the clock per window, and one allocation for a frame's batches | second row: 17.1 to 16.2 |
| `SmallBlockCache` up to 2 KiB instead of 264 bytes, with sized deallocation | second row: the allocator 1.5 to 0.9. A checkpoint and restart of 4,000 ranks with 8+2: the allocator 4.0 to 1.5 s, the servers 30.2 to 27.3 |
| a hash table of the server's slots | its callers had 5% of the event loops with 8+2; not measured afterwards |

On an idle machine and its disk, the first row's command now takes 10.1 s/GB in all threads, and `scatter` 11.8. What stands in the way: each replica parses, packs, sorts and indexes every record, and each analysis decodes its entry again. No function has over 7% of the first row. Only blocks that the rank sorts and
indexes, and a proof that an epoch replaces a whole table, would halve that.
