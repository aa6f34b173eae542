# Figures from the manual of 0.8.0

These runs predate encryption and the data path of 0.9.0, and were not repeated.

## Copy rates at commit 0952377

`scripts/python.sh scripts/benchmark/copy_rates.py /var/tmp` copies 2 GiB with one process and six servers on one virtual machine
(32 AMD EPYC cores, one disk; commit `0952377`). `--file-directory /dev/shm` takes the files off the servers' disk. Input files
are in the page cache. Medians of three runs, with the range of the share of the same run's array API rate:

| Step | Files on the servers' disk | Files in memory |
|---|---|---|
| array API: write | 1.14 GB/s | 1.12 GB/s |
| `import` | 1.19 GB/s, 77 to 109% | 0.93 GB/s, 79 to 94% |
| `container rollback`, which also reads | 0.88 GB/s, 69 to 78% | 0.73 GB/s, 62 to 75% |
| `put-files`, 8 files | 1.11 GB/s, 91 to 111% | 0.91 GB/s, 69 to 100% |
| `put-files`, 1 file | 1.07 GB/s, 92 to 104% | 0.88 GB/s, 75 to 92% |
| array API: read | 2.47 GB/s | 2.35 GB/s |
| the same, while plain files are written | 1.68 GB/s | 2.04 GB/s |
| `export`, until it is durable | 1.60 GB/s, 62 to 69% | 1.99 GB/s, 75 to 85% |
| `get-files`, 8 files | 2.37 GB/s, 93 to 116% | 1.80 GB/s, 65 to 89% |
| `get-files`, 1 file, whose writes the kernel serializes | 1.76 GB/s, 17 to 95% | 1.59 GB/s, 66 to 74% |

Export to other drives than the servers', and try `--threads 16`, which was 13 to 45% faster into memory.
`scripts/python.sh scripts/benchmark/workflow_times.py /var/tmp` times other inputs; in seconds, from one run on that machine:

| Input | Export | Import | Rollback |
|---|---|---|---|
| one small array | 0.02 | 0.02 | 0.04 |
| 5,000 small arrays | 1.4 | 0.25 | 0.67 |
| 500,000 values of 100 bytes | 1.2 | 0.24 | 1.3 |
| an array of 8 GiB with one written row | 0.17 | 0.03 | 0.19 |
| 20,000 files of 1 kB | `get-files`: 1.0 | `put-files`: 0.68 | |

## Blocked time

Four ranks of one host write 2 GB of ocean state, at a ratio of 1.47, to 12 servers with 200 Mbit/s links. A checkpoint takes 14.0 to
14.6 s. Each run has two; the first also faults in the buffer's pages. The VM's 32 cores were busy with other work, at commit 52ba9e3.

```
sudo EPOCHSTORE_HOST_BUFFER_BYTES=BUDGET scripts/benchmark/limited_links.py --client-hosts 1 --writers 4 --writer-processes 4 \
  --fields 100 --epoch-bytes 2000000000 --epochs 2 --skip-restart --payload-directory build/payloads/ocean
```

| [Budget](../../docs/guides/modellers.md#memory-and-blocked-time), of the state | Runs | Blocked time, s | Of the checkpoint |
|---|---|---|---|
| 75% | 3 | 0.3 to 1.1 | 2 to 8% |
| 50% | 1 | 4.1 to 4.4 | 29 to 31% |
| 25% | 1 | 9.2 to 9.3 | 63 to 65% |
| none: the default buffer | 1 | 10.4 to 11.2 | 74 to 80% |

## Deferred replication

Twelve separate one-core servers with links of 200 Mbit/s, 600 writer processes and epochs of 1 GB, at commit 76adf2b. The
[command](../../docs/reference/benchmark.md#several-hosts) adds `--replication deferred --epoch-interval-seconds 5` (4 for ocean state). Ranges cover three runs of
three epochs, and the figures in parentheses are from one run with immediate replication.

| | Random bits | Ocean state |
|---|---|---|
| checkpoint after the first, s | 6.86 to 6.89 (10.8) | 4.59 to 4.67 (7.2) |
| its share of the three-copy link roofline | 146 to 148% | 216 to 220% |
| the first one, before the leader knows the groups' sizes | 139 to 141% | 206 to 211% |
| from the commit to three copies, s | 3.9 to 4.4 | 2.7 to 3.2 |
| read p99 during the checkpoints, ms | 61 to 70 (80) | 127 to 203 (55) |
| read p99 during the third copy and the idle time after it, ms | 57 to 65 | 37 to 46 |
| server CPU seconds per GB | 12.5 to 12.9 (8.8) | 9.5 to 9.9 (6.1) |
| bytes written to disk, over three times the user's | 1.01 (1.01) | 0.68 (0.67) |

In single runs on random bits, back-to-back epochs took 10.7 s, and a killed or paused server added 14 to 15%. By calculation it adds
about 5% on 100 servers or more. A restart directly after a commit shares the links with the third copy, and took twice as long in simulation.
Four power losses of all servers before the third copy was complete lost nothing.

## Many servers on one machine

All nodes, 20,000 ranks and 300 readers share 32 virtual AMD EPYC cores and one virtual disk. Figures are the median (range) of
three runs of commit 3d19f89; the worst commit and the memory are maxima. The upper ends of the ranges are from a round in which
the VM's host was short of CPU. Every commit had three copies.

```
epochstore-bench checkpoint --coordinators 5 --readers 300 --epochs 4 --skip-restart --writers 20000 \
  --writer-processes 100 --servers N --epoch-bytes BYTES --json
```

| Servers | Epoch | Commit time, ms | Worst commit, ms | Checkpoint time, s | CPU of all coordinators, s per epoch | Their messages per epoch | Coordinator RSS, MB | Server RSS, MB |
|---|---|---|---|---|---|---|---|---|
| 400 | 300 MB | 301 (301-344) | 707 | 1.1 (1.0-2.3) | 0.7 | 8,600 | 48 | 32 |
| 1,000 | 300 MB | 276 (268-904) | 2,960 | 2.3 (2.0-3.9) | 1.3 | 22,000 | 69 | 31 |
| 400 | 2 GB | 955 (796-1,280) | 4,620 | 5.4 (4.7-10.5) | 2.9 | 53,000 | 57 | 56 |

A commit includes the [flush](../measurements/commit-time.md) of all servers' last writes to the one disk. With epochs of 2 GB, the
slowest checkpoint took 17 to 20 s, probably because the files exceed the disk's [cache](#what-limits-the-rates).

## Restarts

Twelve servers on separate one-core machines with 200 Mbit/s links, of which one is down. The figures are shares of the other eleven's links or disks, from one run each on
[several builds of 0.4.0](../design/restart-reads.md#on-12-machines).

| Checkpoint | Random bits | Ocean state | Disks as the limit |
|---|---|---|---|
| 600 processes of 5 MB | 92% | 136 to 138% | |
| 600 processes, 1 GB in all | 82% | 123% | 52% |
| 30 ranks, 1.8 to 2 GB in all | | 134% | 85% |
| 9 ranks of 0.3 GB | 86% | 119% | 79% |

## Imperfect networks

Commit 16d91d9 on 12 such servers, with 600 processes on three hosts and epochs of 1 GB. Each row covers three runs of two epochs,
and plain TCP ran once under the same condition. Every commit had three copies and no repair, unless stated.

| Condition | Checkpoint, s | Share of plain TCP | Read p99, ms |
|---|---|---|---|
| clean | 10.7 | 94% | 57 to 86 |
| 0.3% of all packets lost | 10.7 to 10.8 | 98 to 99% | 95 to 165 |
| 1% of the clients' packets reordered | 10.7 to 10.8 | 95 to 96% | 83 to 95 |
| one host loses 1% | 10.7 to 10.8 | 105 to 107% | 79 to 84 |
| one host at 300 Mbit/s | 11.5 to 11.7 | 229 to 234% | 258 to 528 |
| one server at 50 Mbit/s; two copies | 10.7 to 10.8 | | 72 to 157 |
| round trip of 10 ms; 12 ranks with `blocks` in records of 2 MiB | 12.0 to 12.1 | 83 to 84% | 107 to 110 |
| the same with records of 16 MiB, and one epoch of 3 GB per run | 39.9 to 40.0 | 76% of that rate | |
| clean; three ranks of 2.7 to 3.5 GB in 300 fields, one epoch | 92.0 | 98% of the clean rate | |

- Few large records spread unevenly over the servers. In those rows, the busiest server's link was full 98 to 99% of the time.
- When a server was cut off for 3 s during back-to-back epochs of 14.7 s, only the interrupted epoch had two copies, in three runs. The
  server fetched 0.97 to 1.00 bytes per byte that it had missed, which made the next epoch take 18.3 to 18.7 s.

## Faults

No epoch aborted. On 400 servers, one run of five epochs of 33 GB had one fault in each of three epochs:

| Fault, 3 s after the last join | Checkpoint, s |
|---|---|
| none; the first epoch, and the third | 18.7, 13.8 |
| a follower paused for 6 s | 16.6 |
| the leader killed | 13.4 |
| a server paused for 6 s | 13.3, with two copies |

A server that was killed during a deferred epoch of 100 GB raised its time from 26.6 to 37.8 s. On 12 servers, 16 pauses and kills of
single nodes [added at most 0.71 s](../design/server-reports.md).

## Rates

Commit 3d19f89, before encryption and index copies, on a VM with 32 AMD EPYC cores and one virtual disk; median (range) of three runs of ten epochs, back to back.
No run had a violation, and every commit had three copies. The VM's host was short of CPU in two of the three rounds.

```
epochstore-bench checkpoint --servers 12 --writers 2000 --writer-processes 50 --readers 30 \
  --pattern PATTERN --epochs 10 --epoch-bytes BYTES --json
```

| Pattern | Epoch | Write, MB/s | Worst checkpoint, s | Read p99, ms | Restart, s | Server CPU, s/GB |
|---|---|---|---|---|---|---|
| `tiles` | 1.3 GB | 371 (314-396) | 6.9 (5.1-7.6) | 41 (41-43) | 0.67 (0.66-0.77) | 3.2 (2.9-3.3) |
| `blocks` | 1 GB | 494 (454-538) | 3.0 (2.6-3.1) | 42 (33-53) | 0.47 (0.40-0.51) | 2.2 (2.2-2.7) |
| `keys` | 200 MB | 322 (272-381) | 0.75 (0.61-1.08) | 233 (202-447) | 0.75 (0.73-1.12) | 21 (21-26) |
| `scatter` | 500 MB | 234 (218-359) | 4.1 (3.1-4.5) | 146 (96-152) | 0.46 (0.44-1.01) | 15 (14-17) |

**The virtual disks differ widely.** Except for `keys`, these runs probably exceeded this one's write cache. On another VM,
[eight epochs](../design/spare-space.md#the-second-design) of `tiles` reached 825 to 915 MB/s, and of `blocks` 1,003 to 1,040.
Small records are 12 to 32% slower than [at commit b2f0ae5](../design/disk-queue.md#after-the-return-of-spare-files).

## What limits the rates

| Measure | Limit |
|---|---|
| write rate of large records | The one disk stores all three copies, so the [roofline](../../benchmarks/README.md#roofline) is a third of its rate. Reads and flushes share its queue, which leaves 80 to 90% of that. |
| sustained write rate | The virtual disk has a [write cache](../measurements/disk-roofline.md), and is several times slower once the files exceed it, as they can during a rebuild. |
| write rate of `scatter` and `keys` | Their readers and the pause at each commit [bound it](../design/small-records.md#bounds). Aggregation lags behind back-to-back epochs, so the files outgrow the disk's cache. |
| server CPU | Twelve servers that share one disk are mostly idle, and pay for each [wake-up](../design/data-path.md#what-remains-of-the-servers-cpu). |
| restart rate | A restart in another decomposition [reads at random](../design/read-path.md#on-32-cores). |
| write amplification of `scatter` | A record of 512 bytes needs 50 bytes to describe its runs and index it, and 30 more in the index copy. |

The [comparison with Ceph on one disk](../../benchmarks/README.md#comparison-with-ceph) and the [suites](../../benchmarks/README.md#suites) for faults, aging and
300 million records have no figures for this version. [The journal](../measurements/targets-0.2.0.md) has those of 0.2.0.

## Compression and Ceph

600 processes write 500 MB to 12 servers with 200 Mbit/s links, which takes 5.0 s uncompressed. Ceph 16.2.15
stores [one object per rank](../../benchmarks/README.md#comparison-with-ceph), compressed by Blosc with zstd. The
[payloads](../../benchmarks/checkpoint/README.md#verification) are Veros state. The times are the median (range) in
seconds, over two seeds (one for 4+2) of three or four epochs. They are from commit 57ae1fa, with data in tmpfs, on a VM
with 32 AMD EPYC cores that ran three such clusters at a time.

```
sudo scripts/benchmark/compare_payloads.py build/payloads --nominal-seconds 5 --epoch-interval-seconds 3 --skip-restart
```

| System | Random bits | Ocean, ratio 1.50 | Whole restart, ratio 2.09 | Read p99 |
|---|---|---|---|---|
| EpochStore | 5.37 (5.32-5.43) | 3.63 (3.59-3.85) | 2.64 (2.58-2.82) | 0.10-0.16; once 0.74 |
| EpochStore, [deferred](../../docs/reference/deferred-replication.md) | 3.59 (3.45-3.88) | 2.38 (2.36-2.56) | 1.73 (1.70-1.84) | 0.07-0.18 |
| Ceph, three copies | 6.53 (5.97-7.70) | 4.52 (4.23-4.71) | 3.12 (2.94-4.17) | 0.5-0.7 |
| Ceph, 2+1 code | 6.38 (4.68-8.69) | 4.18 (2.84-5.09) | 2.52 (2.13-4.04) | 2.8-4.4 |
| Ceph, 4+2 code | 5.70 (5.02-7.97) | 3.83 (3.45-4.75) | 2.56 (2.35-3.25) | 2.3-3.7 |

Ceph's codes need half the space of three copies. With a single client link of 1,360 Mbit/s, random bits took 5.7 s,
against Ceph's 7.2 s with three copies and 4.4 s with 2+1.
