# Sharing the disk and the link

## Problem

Sleeps and fixed limits kept background work away from clients, each with its own test for "clients are writing", and a
rebuild starved beside small commits. The slowest checkpoint and the read p99 were worse than at commit 130431b.

## Causes

`tiles` on one 32-core VM with 12 servers, 2,000 ranks, 30 readers and ten epochs of 1.3 GB back to back. The variants
are switches in one build, run in random order; each cell lists all runs.

| Variant | MB/s | Worst checkpoint, s | Read p99, ms | Peak space |
|---|---|---|---|---|
| 130431b | 665, 353, 341 | 2.2, 9.1, 9.1 | 71, 149, 105 | 1.6 |
| [spare files](spare-space.md), tails and size prediction | 481, 682 | 5.3, 4.2 | 220, 239 | 2.0 |
| the same with one write in flight, not four | 547, 702, 546 | 3.9, 4.5, 4.9 | 38, 48, 44 | 2.0 |
| spare files only | 475, 675 | 4.9, 4.2 | 231, 221 | 1.9 |
| no spare files | 607, 514 | 2.9, 3.7 | 254, 251 | 1.8 |
| no spare files and no preallocation | 754, 565, 581 | 2.4, 3.3, 3.4 | 56, 76, 62 | 1.7 |

The last two runs of 130431b directly followed runs that were killed with their data on the disk, and are probably
disturbed by that.

- **The read tail is the depth of the write queue.** Preallocation lets ext4 run a server's four writes concurrently, so
  reads waited behind 48 MiB whenever the device was slow.
- **The worst checkpoint comes with spare files**, mostly in the fourth epoch. The likely cause is that their footprint
  overflows the [disk's cache](../measurements/disk-roofline.md).

## Decisions

`DiskQueue` divides a depth between four classes by weight. A fixed depth of one write would cost a fast drive its rate,
so the depth follows the latency. A fair queue in front of one shared depth was not built, because a read would then wait
for a write to complete. The first version limited the depth to a 32nd of the memory budget, which serialized the writes
of a small server on a disk with a long latency, so that writers skipped it.

Spare files are deleted with their tails and size prediction. They expired 3 s after the last write, so checkpoints that
are minutes apart never used them by default. Without tails they add 230 ms to a commit. This gives up two gains: that of
back-to-back epochs which fit the disk's cache, and 13% with pauses and a long retention, which took half as much space again.
The parent of the commit "Schedule the disk by class" has the mechanism.

`WorkSlicer` and the slices of bulk sockets stay, since they share the core and not the disk.

The table measures each cause by itself.

## The result

b2f0ae5 and bf4820e alternated on one idle VM, with the commands of [performance](../measurements/earlier-manual-figures.md#rates).
The commits also differ in flow control, compression and the agent, so the cause of each difference is not isolated.

| All three runs | b2f0ae5 | bf4820e | Target |
|---|---|---|---|
| `tiles`, MB/s | 628, 617, 772 | 627, 681, 662 | within 10%: met |
| `blocks`, MB/s | 1,138, 933, 1,002 | 808, 816, 757 | **missed**, 19% slower |
| `keys`, MB/s | 499, 387, 397 | 293, 333, 350 | **missed**, 16% slower |
| `tiles`, worst checkpoint against the median | 1.8, 2.4, 3.2 | 1.9, 1.2, 1.35 | 1.3: **missed** |
| `tiles`, read p99, ms | 167, 145, 207 | 66, 76, 75 | 50: **missed** |
| `tiles`, restart, s | 0.68, 0.71, 0.71 | 0.99, 0.88, 0.71 | |

## Why writes are slower than at b2f0ae5

Back to back on one idle VM, 3e2729a wrote 19 to 28% slower than b2f0ae5. Throwaway builds of b2f0ae5 and dfc10af switched
each suspect by an environment variable. The shape is the one above, on ext4 with `discard`. Cells list all runs in their
order, and no run had a violation. The VM slowed by up to 30% during each series, so differences below 10% mean little.

The first series ran in random order, `blocks` with four epochs of 1 GB and `tiles` with five:

| Variant | `blocks`, MB/s | Read p99, ms | `tiles`, MB/s | Read p99, ms | Restart, s |
|---|---|---|---|---|---|
| b2f0ae5 | 1,179, 1,037 | 24, 24 | 1,094, 1,026 | 31, 34 | 0.52, 0.55 |
| b2f0ae5 without spare files and tails | 1,122, 910, 911 | 58, 98, 121 | 999, 905 | 87, 74 | 0.52, 0.50 |
| dfc10af | 971, 1,094, 946, 886 | 42, 26, 72, 89 | 960, 844 | 83, 86 | 0.65, 0.65 |
| no limit on the disk's depth | 1,095, 850, 945 | 44, 131, 157 | 1,037, 894 | 98, 121 | 0.61, 0.68 |
| no agent | 1,038, 836 | 31, 79 | 939, 866 | 90, 101 | 0.61, 0.62 |
| `--no-compression` | 1,050, 903, 813 | 53, 93, 88 | 989, 745 | 76, 119 | 0.62, 0.65 |
| unflushed bytes bounded by the write budget only | 1,021, 804, 827 | 36, 101, 70 | 807, 954 | 118, 121 | 0.68, 0.68 |
| the last four together | 1,094, 906 | 54, 81 | 1,008, 853 | 85, 170 | 0.63, 0.78 |

The second series ran on another VM, in alternating order. `keys` had five epochs of 200 MB, and `scatter` four of 500 MB:

| Variant | `keys`, MB/s | Writer CPU, s/GB | `scatter`, MB/s | Writer CPU, s/GB | Restart, s |
|---|---|---|---|---|---|
| b2f0ae5 | 500, 432, 346 | 10.5, 9.5, 11.2 | 705, 582 | 7.3, 7.7 | 0.36, 0.38 |
| b2f0ae5 without spare files and tails | 508, 403, 388 | 9.4, 9.7, 10.3 | 697, 550 | 7.2, 8.2 | 0.38, 0.41 |
| dfc10af | 439, 396, 338 | 12.1, 12.2, 12.9 | 592, 482 | 9.4, 10.2 | 0.55, 0.52 |
| no agent | 433, 399, 332 | 11.8, 12.1, 12.9 | 579, 519 | 9.6, 9.8 | 0.53, 0.53 |

| Variant | MB/s | Read p99, ms | Fourth epoch, s | Fifth epoch, s |
|---|---|---|---|---|
| `tiles`, dfc10af | 1,021, 767, 713 | 70, 123, 97 | 1.07, 1.74, 1.56 | 1.15, 1.33, 1.51 |
| the same, but segments are never deleted | 674, 663 | 39, 36 | 0.86, 0.89 | 3.59, 3.51 |
| `blocks` with pauses of 4 s, b2f0ae5 | 1,047, 961 | 26, 27 | 0.87, 1.01 | |
| the same, dfc10af | 992, 935 | 21, 21 | 0.98, 1.04 | |

- **For `tiles` and `blocks`, the main cause is deleting segments during the next checkpoint**, where b2f0ae5 recycled
  them. The first three epochs take about equally long in both commits. Deletions start with the fourth, which takes 20 to 60%
  longer than the third. b2f0ae5 without spare files has the same step and the same read tail, and dfc10af without
  deletions has neither. The discards are the likely cost; a mount without `discard` was not measured.
- **With pauses the loss is 3 to 5%**, and the read p99 is lower than at b2f0ae5.
- **Postponing deletions is no remedy on this disk**: the fifth epoch then takes 3.5 s, probably because 15 GB overflow its cache.
- **Two guesses were wrong.** The adaptive depth was thought to cause half of the loss for `blocks`, and the agent most of
  that for `keys`. Without the depth limit `blocks` is no faster, `tiles` gains 6 to 8%, and the read p99 rises.
  The agent, compression and the bound on unflushed bytes make no difference beyond the noise for the patterns measured.
- **Two causes remain open.** `keys` (2 to 12% slower here) and `scatter` (16%) take 15 to 33% more writer CPU, with or without
  the agent. None of the switches restores the restart time; the benchmark's use of `read_many` had no switch.
  dfc10af has the link scheduler, which had no switch either, but not its fix for nodes that are short of CPU (f448781).

[Spare files returned](spare-space.md#the-second-design) in a simpler form.

## The link

Repairs and transfers share the delivery window with write credit. They take what credit leaves, and at least a half
(urgent) or an eighth of it in addition. That replaces the [pauses](rebuild-under-load.md). Shares of the target's link
in `PartStreamTest`, on simulated links of 100 and 200 Mbit/s:

| | Idle | Saturated by writers |
|---|---|---|
| repair | 99% | 35% |
| transfer that blocks a commit | | 29% |
| other transfer | 99% | 22% |

## After the return of spare files

b2f0ae5 and 3d19f89, built with the switches below turned off, alternated on one VM,
with the command of [performance](../measurements/earlier-manual-figures.md#rates). Its disk was
less than half as fast as the earlier ones under the large patterns, for both commits. During the second and third round of
3d19f89, which also ran up to 1,000 servers, the VM waited 1,099 and 229 s for the host's CPUs, against 1 to 21 s in the other four.

| All three runs | b2f0ae5, MB/s | 3d19f89, MB/s | Read p99 before, ms | After | Worst checkpoint against the median, after | Writer CPU before, s/GB | After |
|---|---|---|---|---|---|---|---|
| `tiles` | 318, 342, 275 | 371, 396, 314 | 256, 245, 265 | 43, 41, 41 | 2.0, 1.8, 1.6 | 3.0, 2.4, 2.7 | 2.8, 2.6, 2.8 |
| `blocks` | 342, 440, 329 | 538, 494, 454 | 174, 155, 156 | 53, 33, 42 | 1.9, 1.3, 1.4 | 2.4, 2.3, 2.4 | 2.4, 2.4, 2.8 |
| `keys` | 448, 366, 355 | 381, 322, 272 | 184, 236, 206 | 202, 233, 447 | 1.2, 1.2, 1.4 | 9.6, 9.6, 9.3 | 12.1, 12.2, 14.8 |
| `scatter` | 344, 307, 384 | 359, 234, 218 | 407, 350, 580 | 96, 146, 152 | 3.3, 4.0, 2.3 | 7.8, 7.6, 7.6 | 9.0, 9.7, 11.3 |

`tiles` and `blocks` meet the targets for the rate and the read p99. **`keys` and `scatter` miss both, and all but `keys` miss the
worst checkpoint's 1.3.** Idle space amplification was at most 1.14, as before.

### What remains for small records

In profiles of `keys`, the agent takes 18% of all CPU time, a sixth of it in the kernel's copy. Each batch of 2 KB is now tracked
in its process and again in the agent, and crosses cores. No single function accounts for the writers' extra CPU. The compression
probe takes 0.2% of all samples in `scatter`.

Switches in one build, **one run each**, with five epochs of `keys` and four of `scatter`:

| Variant | `keys`, MB/s | Commit, ms | Read p99, ms | `scatter`, MB/s | Commit, ms | Read p99, ms |
|---|---|---|---|---|---|---|
| 3d19f89 | 403 | 165 | 186 | 484 | 141 | 50 |
| a seal's index encoding yields while writes are buffered | 413 | 143 | 174 | 522 | 137 | 45 |
| 4 MiB of writes and all reads in flight | 383 | 131 | 246 | 484 | 138 | 122 |
| no bound on unflushed bytes by the disk's rate | 389 | 207 | 192 | 510 | 125 | 53 |
| link windows fixed at their maximum | 345 | 215 | 230 | 465 | 134 | 51 |
| those four together | 433 | 109 | 193 | 566 | 114 | 93 |
| 16 agent threads instead of 8 | 373 | 166 | 193 | 499 | 162 | 50 |

- Only the yield was kept, after these runs, and only while one segment is closing. Its gain is within the noise, but it also shortened
  the commit in two of three pairs on a busy machine (215, 165 and 160 to 162, 166 and 143 ms). The other switches give up the
  read tail, or the behaviour on slow disks and links.
- The agent now allocates its batches' state in blocks of 64 and keeps its heaps. `malloc` and `free` were a sixth of its profile. On the
  busy machine, writer CPU went from 11.4, 14.0 and 11.6 to 10.9, 12.0 and 11.0 s/GB.
- Windows of 4 MiB instead of 12 were to leave less for the seal. They raised the servers' CPU by 10 to 25%, and were slower in two of three pairs.
