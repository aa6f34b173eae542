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
  overflows the [disk's cache](disk-roofline.md).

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

The table measures each cause by itself. Checkpoints with pauses have not been measured.

## The result

b2f0ae5 and bf4820e alternated on one idle VM, with the commands of [performance](../docs/reference/performance.md#version-030).
The commits also differ in flow control, compression and the agent, so the cause of each difference is not isolated.

| All three runs | b2f0ae5 | bf4820e | Target |
|---|---|---|---|
| `tiles`, MB/s | 628, 617, 772 | 627, 681, 662 | within 10%: met |
| `blocks`, MB/s | 1,138, 933, 1,002 | 808, 816, 757 | **missed**, 19% slower |
| `keys`, MB/s | 499, 387, 397 | 293, 333, 350 | **missed**, 16% slower |
| `tiles`, worst checkpoint against the median | 1.8, 2.4, 3.2 | 1.9, 1.2, 1.35 | 1.3: **missed** |
| `tiles`, read p99, ms | 167, 145, 207 | 66, 76, 75 | 50: **missed** |
| `tiles`, restart, s | 0.68, 0.71, 0.71 | 0.99, 0.88, 0.71 | |

## The link

Repairs and transfers share the delivery window with write credit. They take what credit leaves, and at least a half
(urgent) or an eighth of it in addition. That replaces the [pauses](rebuild-under-load.md). Shares of the target's link
in `PartStreamTest`, on simulated links of 100 and 200 Mbit/s:

| | Idle | Saturated by writers |
|---|---|---|
| repair | 99% | 35% |
| transfer that blocks a commit | | 29% |
| other transfer | 99% | 22% |
