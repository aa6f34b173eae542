# The read path

All runs are on an idle 8-core VM with one virtual disk, which holds 12 servers and all clients:

```
epochstore-bench checkpoint --writers 2000 --writer-processes 50 --readers 30 --epochs 3 \
    --value-bytes 256 --pattern P --epoch-bytes B     # 1 GB for tiles and blocks, else 300 MB
```

The VM's host became about a third slower halfway through, so only figures in one row are comparable.
Disk bytes and request counts repeat within 5%; times vary by 20%.

## Problem

The restart of `tiles` reached 35% of the disk, and reads of `scatter` and `keys` had a p99 near 1 s
during a checkpoint. The report's `restart_usage` was added to find out why:

| Restart | Disk bytes per user byte | Disk requests | Server CPU, s | Client CPU, s |
|---|---|---|---|---|
| `blocks` | 1.05 | 2,900 | 1.3 | 1.8 |
| `tiles` | 2.45 | 35,800 | 5.2 | 4.2 |
| `scatter` | 2.4 | 16,500 | 4.4 | 0.8 |
| `keys` | 6.7 | 61,000 | 27 | 3.8 |

A `tiles` record is about 8 x 19 x 53 elements. One level of it is smaller than a checksummed piece,
so every box that cuts it reads all of it, and 2.2 boxes do, each from a random replica. A `scatter`
read overlaid the records of 2,000 ranks in three epochs. Random replicas also made three caches
load every index block and page.

## Each change by itself

Each row compares a build with the one before it, in one or two runs.

| Change | Gain |
|---|---|
| One preferred replica per group, by a greedy assignment that all clients compute alike | `keys`: disk 2.15 to 1.57 GB, restart 83 to 108 MB/s, p99 740 to 480 ms. `scatter`: disk 713 to 610 MB, p99 580 to 470 ms. `tiles`: none, having no cache yet. |
| Overlay without allocations per version; run lists before the bitmap; hash table in the cache | none measurable |
| Cache for partly used extents, together with looking up the newest epoch first | `tiles`: disk 2.44 to 1.14 GB, restart 770 to 1,040 MB/s, median read 15 to 9 ms. `keys`, which has no extents: server CPU 20 to 15 s. |
| Write connections in 2 ms slices of the event loop | within the noise: `keys` p99 520 to 450 ms, `scatter` 525 to 470. The long steps were elsewhere (below). |
| One lookup for a request's keys in a group | `keys`: server CPU 13.7 to 11.6 s. A request has only three keys per group. |
| The pool's first 2 MiB in small pages | `tiles` p99 57-200 to 48-59 ms; this undid a regression |
| Chunk images: one overlay for all readers of a chunk with many small records | `scatter`: server CPU 4.8 to 3.9 s, disk requests 17,700 to 11,600, restart 405 to 495 MB/s |
| Aggregation's scans yield to a stream of reads | `scatter`: server CPU 3.9 to 3.1 s, restart 495 to 595 MB/s. The work is postponed, not saved. |
| No bytes for an unwritten region | `tiles`, a third of which is land: CPU 9.3 to 8.7 s, one run each |
| Prefetching small indexes at a commit | p99 with a slow server 102, 107, 99 to 108, 82, 65 ms |

An extent is dropped as soon as each of its bytes was used once, so the cache holds only records that
some neighbour has yet to read. The gain needs neighbours to read within 64 MB per server of each
other. Otherwise each box reads the record again, as before.

## What failed

- **Avoiding every late server.** In a burst all are late. A server is now avoided only after another
  one answered its hedge first. The suspicion that this rule caused the disk bytes of `keys` was wrong:
  they did not change.
- **An initial budget of ten hedges** made a client's first read take 225 ms instead of 150 (on a loaded
  32-core machine), since the hedges went to cold replicas. It is one again.
- **Affinity for small `get_many` calls** took 9 requests for 16 keys, above a test's limit of 8. Up to 32
  keys share requests instead.
- **Blaming the servers for a doubled `tiles` p99.** A trace showed them answering within 41 ms while
  clients saw 142. With huge pages disabled the p99 was 45 ms: 30 readers' first responses, 1.7% of
  the reads, each faulted in a huge page.
- **Blaming write frames for the stalls.** Samples inside loop iterations above 40 ms showed index
  encoding and batch packing, which now yield, and first touches of memory, at about 3 s/GB in this VM.
- **Blaming the reads for the restart's CPU.** The first analysis after a server starts took about a fifth.

The benchmark's restart was left as it is. Its 200 threads keep all cores busy, so asynchronous reads
would add nothing here.

## Result

Median (range) of three seeds, alternating. "After" includes other work of the same period, mainly
packed batches, which lowers the latencies of `scatter` and `keys` too.

| | Restart, MB/s | Disk bytes per user byte | Server CPU of the restart, s | Read p99, ms |
|---|---|---|---|---|
| `tiles` before | 615 (584-619) | 2.54 | 6.3 | 82 (74-104) |
| `tiles` after | 947 (875-1,040) | 1.17 | 4.5 | 70 (70-74) |
| `scatter` before | 376 (266-383) | 2.4 | 5.1 | 756 (656-846) |
| `scatter` after | 537 (485-552) | 1.7 | 3.4 | 206 (193-217) |
| `keys` before | 64 (60-71) | 6.7 | 33 | 760 (656-926) |
| `keys` after | 145 (145-174) | 3.3 | 12 | 343 (338-403) |
| `tiles` of 200 ranks before, after; two runs | 865-933, 1,467-1,488 | 1.7-1.9, 1.09 | 3.2-3.6, 2.3 | 98-109, 63-73 |
| `blocks` before, after; one run | 1,647, 1,547 | 1.05, 1.04 | 1.7, 1.4 | 70, 59 |

`tiles` with `--epochs 6 --skip-restart`; a fault's figures cover its interval only:

| Reads during a checkpoint, ms | p99 before | p99 after | p99.9 before | p99.9 after |
|---|---|---|---|---|
| `--hot-positions 2` | 81 (66-106) | 47 (34-54) | 122 (91-130) | 79 (73-81) |
| `--fault slow-server` (stopped 80 ms in 100) | 135 (134-142) | 82 (65-108) | 234 (189-262) | 160 (139-164) |
| `--fault lose-server` (rebuild) | 98 (75-329) | 120 (81-150) | 142 (103-412) | 158 (117-296) |

Reads during a rebuild did not improve.

## Bounds on what is still missed

- **`tiles` restart.** It reaches 61% of the rate of `blocks`, with all cores busy: 7.9 CPU s per GB
  allow 1,010 MB/s on eight. That is 22,000 requests at 200 µs in the server and 155 µs in the client,
  verification included; the largest items are wake-ups, copies and checksums. With enough cores the
  11 event loops allow 2.4 GB/s, and the disk 1/1.15, or 87%, of its bandwidth. Of that excess, the 4 KiB
  alignment of 58 KB records explains 7 points; indexes, hedges and pages were not counted separately.
- **`scatter` restart.** 14 CPU s per GB allow 560 MB/s on eight cores: a 64-byte run costs 0.7 µs in the
  server. Its disk bytes cap it at 58% of the disk.
- **`keys` restart.** One key in 16 was last written in an older epoch, and those touch nearly every
  page of that epoch. The disk therefore supplies two epochs or more, which caps the rate at 50%;
  reading such values singly would take 80,000 more requests. CPU is the tighter limit, at 9 µs per key
  in the server and 3 µs in the client. In the profile, the kernel (disk requests, page faults of the
  growing cache, sockets) has about half, and `malloc` a sixth. `records`, with 6 million keys in 30
  epochs, also costs the server 10 µs per key.
- **p99 of `tiles`.** One disk read waits 8 ms in the median and 28 ms at p99 behind the writes of all 12
  servers, which share one device queue. Only fewer writes in flight would shorten that; it was not tried.
- **p99 of `keys`.** A read waits for the slowest of 12 servers, each of which spends a fifth of its time
  in iterations above 15 ms, over half of that waiting for a core. The slowest 1% are mostly each
  reader's first read, with 12 new connections and cold caches.

## On 32 cores

The restart reached 53% (`blocks`) and 39% (`tiles`) of the disk's 4.7 GB/s, and the section above blamed the event loops.
**For these two patterns the limit is the disk's rate for random requests.** `/sys/block/vda/stat`, sampled every 25 ms, shows
the device queue at or near its 256 requests from 50 ms after the start until the last 50 to 150 ms. The roofline reads
sequentially in 4 MiB requests. Twelve threads that only issue random `O_DIRECT` reads through io_uring, into huge pages and
16 deep each, get this in three to five runs:

| Request | 4 KiB | 36 KiB | 56 KiB | 332 KiB | 1 MiB |
|---|---|---|---|---|---|
| GB/s | 0.25-0.31 | 1.9-2.2 | 2.3-2.6 | 3.2-3.5 | 3.7; once 5.3 |

So a request costs the device about 13 µs before its first byte, and the submitter 25 to 45 µs of CPU. Depths of 2, 4 and 64
were no faster beyond the noise.

One run per row. The first three ran in the same minute as a roofline of 4,548 MB/s. The bound is the random rate of that
minute for the request size, divided by the disk bytes per user byte. The last column has the data on tmpfs.

| Restart | MB/s | Mean request, KB | Disk bytes per user byte | Bound, MB/s | On tmpfs |
|---|---|---|---|---|---|
| `blocks`, 1 GB | 2,512 | 336 | 1.04 | 3,290 | 5,459 |
| `tiles`, 1 GB | 1,687 | 56 | 1.17 | 2,100 | 3,136 |
| `scatter`, 1 GB | 1,254 | 55 | 1.53 | 1,610 | 1,973 |
| `keys`, 1 GB, before the changes below | 350 | 35 | 3.2 | 610 | 475, after them |
| `blocks`, 4 GB; 5 GB | 2,773; 3,210 | 950; 1,110 | 1.04; 1.02 | 3,550; 3,620 | |
| `tiles`, 5 GB | 1,735 | 160 | 1.73 | between 1,420 and 1,980 | |

- Even the bounds miss 85% of the sequential rate. Pins, catalog reads and the last requests take another 70 to 100 ms, which
  is most of the remaining gap in a restart of 0.4 to 0.6 s.
- Replica choice is even: in `tiles`, the servers' CPU times lie between 0.39 and 0.45 s.
- **A larger `tiles` checkpoint overflows the extent cache.** The benchmark's 200 threads take the 1,334 ranks in turn, so
  the boxes that cut one record read it far apart in time, and each reads all of it. Ranks that all read at once were not
  measured.
- `keys` is limited by CPU, at 5 to 7 µs per key in a server.

### The p99 of `keys` and `scatter`

The 1,752 and 614 ms came from runs with epochs of 5 to 7 s, and did not recur without such epochs. The p99 follows the disk:

| Storage | `keys`: epoch, s; read p99, ms | `scatter` |
|---|---|---|
| the disk, writing new files at 3 GB/s | 1.7-1.9; 462-548 | 1.3-1.4; 104-119 |
| the disk, at 1.5 to 2 GB/s | 2.4-2.6; 748-841 | 1.8-2.0; 154-164 |
| tmpfs | 2.0; 128 | 0.9; 68 |

After a commit, 30 readers ask for 7,680 cold keys at once. Their pages and index blocks are up to 12,000 requests, or 200 ms of
the whole device, and they share its one queue with the writes of 12 servers. No change below shortened that.

### Each change

On the 8-core VM, with `keys` unless stated.

| Change | Gain | Kept |
|---|---|---|
| Directories in contiguous memory, an open-addressing table in the cache, and a radix sort of a request's items | Restart CPU 33 and 36 s before, 26 and 29 after. **That overstates it**: the runs did not alternate, and the VM became faster. See the total below. | yes |
| All Bloom filters of a lookup are prefetched before the first test | the functions concerned: 1.94 to 1.11 s of a restart's 22 | yes |
| Reading a span of 256 KiB at its second page miss | Worse: 3.7 to 13.4 GB from disk in the restart, and no fewer requests. A span mixes groups and ranks that are read far apart in time, so it is evicted before its use. | no |
| Reading two pages at each miss | a fifth fewer requests and a third more bytes, in the same time | no |
| Prefetching indexes of up to 8 MiB at a commit, in requests of 512 KiB | none: p99 461 and 520 ms before, 519 and 493 after | no |
| `scatter`: images for reads of 1/256 of a chunk instead of 1/16 | 12% fewer disk bytes in the same time; a 4 KiB read would cost 1 MiB | no |
| `scatter`: looking for an image again after the index lookup; twice the memory for loads | 3% fewer disk bytes; none | no |
| `scatter`: prefetching entries and payloads before their verification | none: 5.44 s of CPU before, 5.51 after | no |

Commit 73dfcab against 62eba88, alternating, median (range) of six runs for `keys` and three for `scatter`. The chunk overlay
also changed between them ([aggregation](aggregation.md)).

| | Restart, MB/s | Server CPU of the restart, s | Read p99, ms |
|---|---|---|---|
| `keys` before | 264 (231-309) | 22.6 (18.9-25.9) | 403 (341-434) |
| `keys` after | 285 (255-357) | 20.2 (16.1-22.5) | 393 (340-417) |
| `scatter` before | 1,047 (1,044-1,126) | 5.9 (5.6-6.1) | 230 (175-230) |
| `scatter` after | 1,161 (1,079-1,235) | 5.1 (4.8-5.4) | 201 (177-220) |

## Scattered restarts and partial overwrites

Server CPU in s/GB on a loaded 32-core machine, with six servers and cold caches.

256 readers of scattered rows each take 1/256 of every chunk, too little for an image, so each repeated the whole overlay.

| | 1 reader | 256 readers |
|---|---|---|
| before | 5.8 | 90 |
| an image at a chunk's fourth read | 5.9; 22 in a disturbed run | 25; 29 |
| and checksums over 128 bytes of an image, not 1 KiB (16 KiB before) | 4.2; 14.5 in a disturbed run | 20; 17 |

That is 4.7 times one reader's cost, against a target of 3. A read has only 1 kB per chunk, so fixed costs dominate.

**Reads after 80 epochs of small overwrites were not improved.** Directly after the last commit they take 9 to 18 disk
bytes per byte and 4 to 28 times the CPU of a fresh array. Part of that is the compaction that starts with the servers: it
wrote 100 to 170 MB during the read of 75 MB. Once it has ended, they take 3.7 to 4.1 disk bytes per byte. A chunk's visible
bytes are then still spread over about 26 extents, since compaction only pursues the space limit and never merges across a
retained epoch. Removing that needs a copy of each fragmented chunk's newest state, at a cost in both write and space
amplification; it was not built.
