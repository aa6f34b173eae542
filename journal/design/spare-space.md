# Spare files

Release 0.2.0 had the first design, which was [removed](disk-queue.md). [The second](#the-second-design) is today's.

## The first design: tails

A recycled file was truncated to its new segment's size. With `discard`, that cost 1.2 GB/s of discards beside 3.1 GB/s
of writes for `blocks`, a third of [the device's time](../measurements/disk-roofline.md), and it was on the commit path. A server's
share was about one segment, so a short second segment often took and cut a full file.

## Options

`blocks` on 32 cores with the standard shape, one run of 16 to 25 epochs each. The disk drifts by more than the
differences between the last two rows.

| Option | MB/s | Commit, ms | Discards, MB/s | Peak space |
|---|---|---|---|---|
| truncate before the sync | 1,053 | 73 | 1,200 | 2.0 |
| keep the tail of a recycled file while clients write | 1,190 | 13 | 260 to 640, of unwritten blocks | 2.4 |
| keep preallocated tails too | 1,147 | 17 | 0 | 2.7 |

Smaller segments would also waste less, but were only reasoned about: the manifest grows with their count.

## The last option aborted epochs

It was on main for half an hour. Files only ever grew, so the peak space of small epochs rose from 3.5 to 14 (`keys`) and
from 2.5 to 5.1 (`partial`). Two of five runs with 15 GB of data on a 24 GB disk ended in `no_space`. The rule to release
spare space below a quarter of the capacity had failed: a store's capacity is the free space plus its own data, so with
twelve stores on one file system the threshold shrank as they filled it.

Three changes were made together: a preallocated tail goes 500 ms after its segment, the threshold uses the largest capacity
since the start, and a store with spare space measures every 200 ms. Six of six such runs then passed. Peak space is 8.9
for `keys` and 4.1 for `partial`, which is the price while the disk has room; at idle it is unchanged.

## A loss on a disk with a smaller cache

Commit 73dfcab against eb9b83a, alternating runs of 15 s on a VM whose disk slows between 12 and 16 GB:

| | Before | After |
|---|---|---|
| `tiles`, MB/s | 1,023 (903-1,149) | 1,168 (975-1,213) |
| `blocks`, MB/s | 993 (923-1,010) | **733 (654-776)** |
| `blocks`, commit, ms | 84 (84-89) | 13 (12-14) |
| `blocks`, worst checkpoint, s | 1.37 | 2.58 |

The short second segments of `blocks` keep whole files, so its files take about 16 GB instead of 12, which is the likely cause.
The waste is at most one file per epoch and server, so it vanishes at hundreds of segments per epoch, and the tails stay.

## Expected sizes

The n-th segment of an epoch is now expected to have the size of the container's previous n-th segment. It takes the
nearest spare file, and a new file is preallocated to that size plus 1/32. Commit e74e351 against a894654, four
alternating runs of 16 epochs on the same kind of VM:

| | Before | After |
|---|---|---|
| `blocks`, MB/s | 753, 865, 807, 738 | 1,229, 1,193, 1,012, **299** |
| `blocks`, worst checkpoint, s | 2.45, 2.28, 2.31, 2.64 | 0.93, 0.91, 1.36, **7.18** |
| `blocks`, peak space | 2.43 | 2.09 |
| `tiles`, MB/s | 1,064, 1,216, 1,049, **302** | 1,155, 1,207, 1,149, **338** |

The three bold rates were the last three runs, in a row and of both commits, so the host probably slowed down. On a VM
with a larger cache there was no gain in two runs each: `blocks` had 773 and 784 MB/s before and 758 and 801 after,
and `tiles` 769 and 764 before and 755 and 729 after.

| Further option | Result | Kept |
|---|---|---|
| preallocate before the first write | All writes of a small segment then reach the disk together: the slowest read of a `partial` epoch took about 6 ms instead of 4.5. | no |
| keep tails of up to the segment's size | `append`, whose shares vary, was no faster (49.9 against 50.8 ms), and its peak space was 1.3 instead of 1.1. | no |

Dropping any replica forgets the container's sizes, so the epoch after it runs without them.

## Stale batches

The scan after a crash accepts any valid batch of the file's container and epoch. A segment that was discarded and whose
file went to the same epoch could thus yield a batch twice, and a wrong digest that needed a repair. A file now never
returns to its previous epoch; `ScanFindsNoDiscardedBatchOfTheSameEpoch` fails without that rule.

## The second design

Without spare files, back-to-back checkpoints [lost 20%](disk-queue.md#why-writes-are-slower-than-at-b2f0ae5) to deletions.
With the first design, their footprint overflowed the disk's cache. A commit frees files only after the next epoch has begun, so
the file for that epoch's first segment must wait from the epoch before. With 325 MB per server and segments of 256 MiB, that
is most of a fourth checkpoint on the disk. **Ending each epoch's first segment at 64 MiB removes that cost.**

12 servers, 2,000 ranks, 30 readers and eight epochs back to back on one idle 32-core VM: `tiles` with 1.3 GB, `blocks` with
1 GB. The variants are switches in one build, run in one order and then in the reverse. No run had a violation.

| Variant | `tiles`, MB/s | Worst checkpoint, s | Read p99, ms | Peak space | `blocks`, MB/s | Read p99, ms | Peak space |
|---|---|---|---|---|---|---|---|
| b2f0ae5 | 523, 463 | 4.4, 4.9 | 202, 223 | 2.0 | 1,006, 1,125 | 40, 30 | 2.1 |
| delete every file | 798, 706 | 2.2, 2.4 | 61, 75 | 1.6 | 800, 783 | 75, 69 | 1.6 |
| spare files | 529, 678 | 4.6, 4.4 | 39, 61 | 1.9 | 1,024, 1,016 | 11, 11 | 2.0 |
| **spare files and a short first segment** | 915, 825 | 1.7, 2.8 | 14, 24 | 1.7 | 1,003, 1,040 | 13, 12 | 1.6 |
| the same, with `FALLOC_FL_ZERO_RANGE` on each spare file | 647, 587 | 2.9, 3.4 | 46, 55 | 2.0 | | | |

**Zeroing was the first choice, and failed.** It would make stale bytes impossible without any rule, and ext4 only marks the
extents as unwritten. In a bare script on a busy machine, such files took 0.9 to 1.2 GB/s like new ones, and unzeroed ones 2.0 to 2.9.

The design drops most of the first one's parts:

| First design | Now |
|---|---|
| tails stay allocated, with their own accounting and expiry | The rest of a reused file is truncated once the flush has returned. |
| sizes are predicted per container, and the nearest file is searched | The n-th segment takes the file of an earlier n-th segment. That also bounds the pool by one epoch. |
| spare space is outside the used bytes | It counts as used until it is taken. |
| a file never returns to its last epoch, which overlooked the epochs before that in its tail | A file stays in its container and moves only to higher epochs. Only files that this process finished are reused, so none of release 0.2.0 is. |
| two settings, and a retention of 3 s | No setting. Files expire 1 s after the container's last write, so a longer pause still absorbs the deletions. |

A value can itself contain an encoded batch of a later epoch of its container. A scan accepts that only if the new bytes end
exactly where it starts, and it is then a pending batch that no commit's digest covers, so it never becomes visible.

A review found that the rule on epochs protects only the scan. A discarded segment stays in the manifest as pending until its next
write, and a restart trusts a listed segment's batch table. A power loss that undid both renames, but kept the new blocks, thus
brought back overwritten batches as durable. Such a file is now deleted. A directory sync per spare file would also work, but
would delay every reuse for a case that only discarded epochs reach.
