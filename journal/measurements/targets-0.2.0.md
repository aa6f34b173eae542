# Version 0.2.0 against its performance targets

These figures do not describe later versions. The measurements come from several development commits of 0.2.0 and several VMs.
[benchmark.md](../../docs/reference/benchmark.md) defines the patterns and measures.

**Hardware:** an otherwise idle VM with 32 AMD EPYC cores and one thinly provisioned virtual disk
(ext4), which runs all servers and clients. Rewriting 8 GiB, the disk sustains 4.1 GB/s, so the
**roofline is 1,382 (1,141-1,594) MB/s**; a percentage refers to the one measured before its run. That is the rate of a
[write cache](disk-roofline.md): over 20 GB of files, a VM of this kind sustained 1.1 GB/s. The disk reads
4,570 (4,225-4,807) MB/s. The peer is Ceph RADOS 16.2 with 12 OSDs, whose 36 GiB of block files exceed that cache.

**Shape:** commit 1e31ebc with 12 servers, 2,000 ranks in 50 processes, 30 readers and 1 GB epochs,
unless stated. A figure is the median (range) of three runs with different seeds. No run had a violation.
On another VM of this size, C ran 15 times at commit b52f391, and E five times at eb9b83a.

```
A  scripts/compare.sh                      # runs of at least 30 s; per seed, all of ours preceded Ceph's
B  scripts/benchmark/suite.py faults --repeats 3
C  scripts/benchmark/suite.py aging --repeats 15                 # 200 ranks, 96 epochs of 10 to 200 MB
D  scripts/benchmark/suite.py records --config cluster.toml      # full size: --skip-restart --keep-data
E  scripts/python.sh bindings/benchmark/compare_languages.py
```

## Targets

| # | Measure | Target | EpochStore | Ceph | Result | Command |
|---|---|---|---|---|---|---|
| 1 | write rate, `tiles`, MB/s | 90% of the roofline; Ceph's | 1,068 (1,012-1,079) | 65 (63-66) | **missed**: 73%; Ceph's met | A |
| 1 | `blocks` | the same | 917 (827-920) | 288 (279-300) | **missed**: 62%; Ceph's met | A |
| 2 | `interleaved` | 75% of the roofline; 3x Ceph | 1,011 (977-1,047) | 221 (180-233) | **missed**: 73%; 3x Ceph met | A |
| 2 | `scatter` | the same | 343 (317-395) | 0.35 (0.32-0.43) † | **missed**: 27%; 3x Ceph met | A |
| 2 | `keys` | the same | 259 (238-313) | 38 (30-58) † | **missed**: 18%; 3x Ceph met | A |
| 3 | checkpoint time, `tiles`, s | half of Ceph's | 0.92 (0.90-0.97); worst 1.76 | 13.8 (13.8-15.8); worst 20.3 | met | A |
| 4 | server CPU, `blocks`, s/GB | 2; a quarter of Ceph's | 2.1 (2.0-2.2) | 15.6 (15.1-16.2) | **missed**; Ceph's quarter met | A |
| 4 | `tiles` | the same | 2.6 (2.5-2.8) | 156 (143-163) | **missed**; Ceph's quarter met | A |
| 5 | commit time, 20,000 ranks | 250 ms on 400 servers; 600 ms on 1,000 | see the scaling page at b2f0ae5 | no commit | `tiles` met, narrowly on 400; `scatter` **missed** | |
| 6 | time added by a killed server, s | 1, no abort | -0.02 (-0.05 to 0.02) | | met | B |
| 6 | by a server killed at commit | the same | -0.06 (-0.08 to -0.05) | | met | B |
| 6 | by a paused server | the same | 0.12 (0.08-0.17) | | met | B |
| 6 | by a killed leader | the same | 0.12 (0.09-0.17) | | met | B |
| 7 | abort time less `writer_timeout`, s: paused; killed writer | 1 | 0.00 (-0.02 to 0.03); -0.03 (-0.03 to 0.00) | | met | B |
| 7 | commit of a ready 500 MB successor after that, ms | 250 | 172 (110-244); 274 (61-279) | | met; **missed** in two runs | B |
| 8 | read p99, `tiles`, ms | a third of Ceph's, with row 1 met | 38 (35-42) | 891 (836-1,172) | met, but row 1 is not | A |
| 8 | `blocks` | the same | 55 (54-59) | 2,075 (2,062-2,095) | the same | A |
| 9 | restart, `blocks`, MB/s | 85% of the disk | 2,747 (2,514-2,773) | 2,433 (2,392-2,509) | **missed**: 59% | A |
| 9 | `tiles` | the same | 1,777 (1,728-1,976) | 510 (472-522) | **missed**: 38% | A |
| 10 | write amplification, `tiles`, `blocks`, `interleaved`, `keys` | 1.05 | 1.00, 1.00, 1.00, 1.02 | 3.3, 1.0, 1.2, 4.0 † | met | A |
| 10 | `scatter` | 1.05 | 1.10 | 200 † | **missed** | A |
| 10 | 96 epochs of `tiles`, `keys`, `append`; `partial` | 1.05; 2 | 1.01, 1.03, 1.01; 1.10, or 1.48 ‡ | | met; see [below](#why-targets-are-missed) for `partial` | C |
| 11 | space amplification, `tiles`, `partial`, `keys`, `append` | 1.2 | 1.01, 1.17, 1.04, 1.01; at peak 1.9, 2.6, 5.3, 1.1 | | met | C |
| 11 | `scatter`, `keys` | 1.2 | 1.10, 1.13 | | met | A |
| 12 | epochs 92-96 / 3-7, `tiles`: checkpoint time; read p99 | within 10% | 0.73 (0.70-0.79); 0.95 (0.82-1.03) | | met | C |
| 12 | `partial` | the same | 0.93 (0.88-1.00); 0.88 (0.74-1.20) | | met, [narrowly](#why-targets-are-missed) | C |
| 12 | `keys` | the same | 0.98 (0.93-1.02); 1.07 (0.96-1.22) | | met, within the noise | C |
| 12 | `append`, reading three steps | the same | 0.82 (0.80-0.85); 0.48 (0.43-0.57) | | met | C |
| 12 | `append`, reading the whole series | the same | 1.09 (1.03-1.16); 1.15 (0.88-2.23) | | **missed**: read p99, and over 30 runs checkpoint time too (1.11) | C |
| 13 | 300 million records | 64 GiB; restart in 5 s | [3.7 GB; 1.2 s](#300-million-records) | | met | D |
| 14 | idle rebuild of 0.5 GB, MB/s | 70% of the roofline | 914 (883-1,082) | | 71%: met in two runs | B |
| 14 | median checkpoint time added by a rebuild | 20% | 219% (57-410%) | | **missed** | B |
| 14 | the same with 40 epochs of 400 MB, which fit the disk's cache | 20% | 2% (-8 to 5%) | | met | B |
| 15 | server RSS after its start, MB | 32 MiB | 9.4 (9.2-9.4) § | | met | B |
| 15 | peak, `tiles`; `keys` | `server_memory_bytes` (512 MiB) | 76 (76-79); 337 (333-343) | 953 (879-999); 977 † | met | A |
| 16 | write rate on separate machines | 80% of the network | see the scaling page at b2f0ae5 | | **missed** | |
| 17 | rate of 16 MiB writes; reads, from C, Fortran, Python against C++ | 90% | 94%, 96%, 102%; 97%, 109%, 93% | | met | E |
| 17 | 64-byte write from C++, C, Fortran, Python, µs | report | 0.68, 0.68, 0.94, 2.51 | | | E |

† An earlier commit on another VM of this size, whose host was contended, with epochs of 10 MB for `scatter` and 200 MB
for `keys`.

‡ `--epoch-interval-seconds 4`, at an earlier commit, one run on each of five 8-core VMs.

§ Commit 880a157.

The figures of row 12 pool all seeds, and have 90% confidence intervals in parentheses.

| Other results of command A | Server CPU, s/GB | Read p99, ms | Restart, MB/s |
|---|---|---|---|
| `interleaved` | 2.2 (2.1-2.3) | 39 (37-46) | 1,623 (1,580-1,626) |
| on Ceph | 57 (56-59) | 369 (277-418) | 1,079 (1,047-1,303) |
| `scatter` | 11.0 (10.4-11.2) | 617 (532-670) | 1,460 (957-1,553) |
| on Ceph † | 38,000 (33,000-40,000) | 310 (130-356) | 106 (90-191) |
| `keys` | 19.3 (17.6-21.3) | 1,446 (1,334-1,661) | 364 (356-371) |
| on Ceph † | 294 (290-306) | 2,568 (1,291-3,248) | 174 (74-387) |

Command A with `--systems roofline,epochstore` at commit b52f391, on a VM whose roofline was 1,159 (1,047-1,341) MB/s:

| | Write, MB/s | Of the roofline | Server CPU, s/GB | Read p99, ms | Peak RSS, MB |
|---|---|---|---|---|---|
| `tiles` | 893 (851-893) | 75% (67-75%) | 2.8 (2.7-2.9) | 51 (50-53) | 86 (84-86) |
| `blocks` | 823 (790-852) | 75% (68-75%) | 2.05 (2.00-2.24) | 44 (42-46) | 60 (58-61) |

## Why targets are missed

- **Rows 1 and 2, large records.** The disk is always busy, and serves reads and flushes from the same queue, which
  leaves 80 to 90% of the roofline. The first four epochs write new blocks, which are slower. The 62% of
  `blocks` was measured with more [spare space](../design/spare-space.md), which overflowed the disk's cache.
- **Row 2, `scatter` and `keys`.** Their readers and the pause at each commit leave
  [72 and 65%](../design/small-records.md#bounds). Aggregation also lags behind back-to-back epochs, so the files outgrow
  the disk's cache, and epochs of 2 s become 5 to 7 s.
- **Row 4.** A saturated server needs 1.0 s per user GB for three copies. Twelve that share one disk are
  mostly idle and pay for each wake-up ([profile](../design/data-path.md)).
- **Row 7.** The two slow commits of a successor were not examined.
- **Row 9.** A restart in another decomposition reads at random. At its request sizes the disk allows about 3,300 MB/s
  for `blocks` and 2,100 for `tiles` ([bounds](../design/read-path.md#on-32-cores)).
- **Row 10.** A `scatter` record of 512 bytes needs 50 bytes to describe its runs and index it.
  `partial` meets its target only with held snapshots: with pauses and without them it has 3.36
  ([aggregation](../design/aggregation.md)).
- **Row 12.** A whole series has one chunk per epoch, so its read grows with it. Back-to-back checkpoints of `partial`
  take up to 25% longer beside a compaction, and the first one ends near epoch 92; its median read grows by 44%.
  Epochs 3 to 7 include warm-up, which lowers all ratios. [Another 15 runs](../design/aggregation.md#two-series-of-runs)
  had 1.12 for the checkpoint time of `partial`, and 1.16 and 1.45 for the whole series.
- **Row 14.** A rebuild keeps a few more epochs on disk ([rebuild](../design/rebuild-under-load.md)), which with 1 GB
  epochs exceeds the disk's cache. It then took 13 to 27 s, and the worst checkpoint 6.4 s.

## The slowest reads

Command B: `tiles` with 100 reads of 64 KiB per second and reader. With a fault, only the reads during it count.

| | p99, ms | p99.9, ms |
|---|---|---|
| Zipf-distributed positions | 41 (37-47) | 64 (54-75) |
| four hot positions | 28 (11-38) | 37 (33-56) |
| one server stopped for 80 of every 100 ms | 35 (33-36) | 96 (88-107) |
| a rebuild | 221 (74-235) | 334 (211-356) |

The slow server lengthens checkpoints by 50% (50-56%), since commits still wait for its copies.

## 300 million records

Command D at commit a799be2, one run each: 12 servers on separate 4-core VMs with 2 ms round trips,
and the clients on an 8-core VM. Keys have 14 bytes and values 8; a tenth are overwritten once.

| Retained keys | 30 million | 300 million |
|---|---|---|
| load time, s | 17 | 79 |
| disk use with three copies, GB | 2.1 | 21.2 |
| sum of the servers' peak RSS, GB | 1.7 | 3.7 |
| from SIGKILL and a restart of all servers, with cold caches, until healthy, s | not measured | 1.2 |
| aggregation: million index entries examined per second | 12.0 | 15.8 |
| from the last commit until aggregation is idle, s | 15 | 198 |
| write amplification | 2.3 | 2.2 |
| get of a random key when idle: median, p99, ms | 3.3, 5.9 | 3.7, 8.8 |
| its p99 during the load, ms | 73 | 181 |
| verified | every key | 25,000 random gets |

## Against the baseline

`tiles`, alternating the tag `baseline` (10 epochs) with commit c44c8b0 (30 s) on the VM marked †.

| | Write, MB/s | Server CPU, s/GB | Read p99, ms | Restart, MB/s |
|---|---|---|---|---|
| `baseline` | 697 (459-760) | 4.6 (4.3-6.5) | 88 (58-89) | 717 (407-747) |
| c44c8b0 | 1,042 (660-1,182) | 2.8 (2.7-3.8) | 40 (39-86) | 1,609 (1,071-1,867) |

## A checkpoint through a failure

![Disk write rate over seven checkpoints, with a server paused in the fourth](timeline.png)

`--fault pause-server --epochs 7` on an idle 8-core VM. The paused server neither stalls nor aborts the
fourth epoch, which commits with two copies in its groups. So did the three that followed it without a
pause, while that server caught up. Row 6 can be negative because one server less writes less to the
shared disk.

## One store

`epochstore-index-benchmark`. One run each on an idle 8-core VM, with `--memory-bytes 268435456`:

| 8-byte values, 10% overwritten | `--records 7500000` | `--records 75000000` |
|---|---|---|
| peak RSS | 182 MB | 276 MB |
| restart | 3 ms | 6 ms |
| aggregation: entries examined per CPU second | 1.5 million | 1.2 million |
| aggregation until idle | 12 s | 154 s |
| random get, second pass: median, p99 | 10 µs, 0.2 ms | 0.15 ms, 0.3 ms |

## Counts on the write path

One run each on an idle VM with 8 AMD EPYC cores, per user byte or user MB, for all three copies together:

```
scripts/python.sh scripts/benchmark/count_data_path.py --writers 2000 --writer-processes 50 \
    --epochs 5 --epoch-bytes 1000000000 --value-bytes 256
```

| | `blocks` | `tiles` | `keys` |
|---|---|---|---|
| bytes on the wire, without TCP headers | 3.00 | 3.01 | 3.16 |
| bytes written to disk | 3.01 | 3.01 | 3.07 |
| messages per MB, to and from servers | 17 | 17 | 25 |
| clients: bytes copied by the kernel | 3.00 | 3.01 | 3.16 |
| clients: bytes copied in user space | 1.01 | 1.03 | 2.28 |
| clients: `sendmsg` and `readv` per MB | 14 | 14 | 21 |
| clients: `epoll_wait` per MB | 10 | 9 | 5 |
| clients: `epoll_ctl` and `setsockopt` per MB | 4 | 4 | 5 |
| clients: heap allocations per MB | 395 | 1,015 | 5,538 |
| servers: bytes copied by the kernel | 3.00 | 3.01 | 3.16 |
| servers: bytes copied in user space | 0.22 | 0.44 | 10.9 |
| servers: `sendmsg` and `readv` per MB | 18 | 18 | 29 |
| servers: `epoll_wait` per MB | 11 | 12 | 93 |
| servers: `epoll_ctl` and `setsockopt` per MB | 5 | 5 | 6 |
| servers: heap allocations per MB | 428 | 647 | 21,976 |

## Many servers on one machine

At commit eb9b83a, `tiles` meets the target of 250 ms on 400 servers in two runs of
three, and 600 ms on 1,000 in all; `scatter` **misses** it.
On 400 servers, single faults met the target of 1 s added, except `pause-server` with `scatter` (1.30 s).

## Up to 1,000 servers on one machine

All nodes, writers and readers share 32 virtual AMD EPYC cores and one virtual disk. A run has four
epochs. Figures are the median of three runs of commit eb9b83a, **a development build of 0.2.0**, with their range in parentheses; the worst commit
and the memory are maxima.

```
epochstore-bench checkpoint --coordinators 5 --readers 300 --epochs 4 --epoch-bytes 300000000 --skip-restart \
  --writer-processes 100 --pattern PATTERN --servers N --writers W --fault FAULT --json
```

| Pattern | Servers | Ranks | Commit time, ms | Worst commit, ms | Checkpoint time, s | CPU of all coordinators, s per epoch | Their messages per epoch | Coordinator RSS, MB | Server RSS, MB |
|---|---|---|---|---|---|---|---|---|---|
| `tiles` | 12 | 20,000 | 144 (134 to 177) | 211 | 0.88 | 0.54 | 6,400 | 22 | 199 |
| `tiles` | 100 | 20,000 | 365 (283 to 445) | 519 | 0.95 | 0.57 | 9,000 | 25 | 58 |
| `tiles` | 400 | 20,000 | 246 (244 to 343) | 408 | 1.38 | 1.09 | 24,400 | 31 | 30 |
| `tiles` | 1,000 | 20,000 | 358 (306 to 404) | 501 | 2.38 | 2.42 | 76,000 | 50 | 26 |
| `tiles` | 400 | 200 | 277 (139 to 282) | 657 | 0.82 | 0.51 | 15,200 | 24 | 25 |
| `tiles` | 400 | 2,000 | 205 (200 to 235) | 447 | 0.89 | 0.56 | 16,600 | 23 | 23 |
| `scatter` | 400 | 20,000 | 491 (477 to 503) | 625 | 2.64 | 2.02 | 46,200 | 29 | 51 |

![Cost per epoch against the number of servers](scaling-servers.png)

Without a fault every commit had three copies. Most of a commit is the flush of all servers' last writes to the
one disk, which alone takes 180 ms for `tiles` and 500 ms for `scatter` ([breakdown](commit-time.md)).

Checkpoint time added on 400 servers by one fault in the third epoch, in seconds, one run each:

| Fault | `tiles` | `scatter` | Aborted epochs |
|---|---|---|---|
| `kill-server` | 0.16 | 0.33 | 0 |
| `pause-server` | 0.25 | 1.30 | 0 |
| `kill-server-at-commit` | 0.43 | 0.56 | 0 |
| `kill-leader` | 0.76 | 0.37 | 0 |
| `pause-writer`, `writer_timeout` 3 s | 3.21 | 3.54 | 1, after 2.4 and 2.9 s |
