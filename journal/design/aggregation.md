# Aggregation

## Problem

Old versions must go without changing any retained view. Full checkpoints should be freed without a
copy, and partial overwrites should reach a space amplification of 1.2 with a write amplification of
at most 2.

## Liveness

A version that is hidden at the first retained epoch at or after its own is hidden at every later one,
so one merge of the indexes decides it, also between two pins. Counting references as writes arrive
was only reasoned about: it puts index lookups on the write path, and every released pin invalidates
the counts.

A tombstone is dropped only when nothing that it hides exists on disk. Dropping it at the oldest
retained epoch is the usual rule, but here dead records stay in partly live segments, and would
reappear.

## The space limit

Copying and space trade against each other, so compaction tolerates twice the compacted size while
clients write, and a strict limit after a pause of 3 s. Real epochs are minutes apart, so the strict
limit applies after each. It was 10% of dead space, which counted framing as dead and overshot. It is
now 1.19 times the live user bytes, and compaction stops 1% below that.

Write amplification of `partial` with 100 MB, 96 epochs and `--epoch-interval-seconds 4`, one run each:

| Policy | Four holding readers | None |
|---|---|---|
| 10% dead (space amplification 1.09 and 1.11) | 2.18 | 4.65 |
| 1.19 times the user bytes (1.17 and 1.17) | 1.57 | 3.36 |

Without a held snapshot the target of 2 is missed, and copying cannot meet it. With 84% of the space
live and uniform overwrites, the emptiest segment is about 70% live, so each byte is written
1 / (1 - 0.7) = 3.3 times.

- **Cost-benefit order failed.** Weighting the dead fraction by age to the power 0, 0.5 and 1 gave 1.54,
  1.56 and 1.57 with holders, and 3.48, 3.42 and 3.52 without (40 MB, 3 servers). Greedy stays.
- **A wrong measurement.** A first version of that experiment gave 1.3 and 1.6. Its pauses were so short
  that compaction fell behind, which its peak space of 2.8 showed.
- **A wrong estimate.** The compacted size first ignored that a chunk's records merge, so `scatter` with
  one 64-byte run per record stayed at a space amplification of 1.48.

## Holes

With whole 100 KB chunks overwritten at random and idle time between epochs (`HoleTest`), holes lower
write amplification from 2.09 to 1.02. They do nothing for the benchmark's `partial`, whose dead parts
are rows of 400 bytes inside live records.

A segment with more holes is a new object over the same file, and the old object's destruction starts
the punching. That reuses the rule that protects readers from deletions. A list of ranges in the manifest
was rejected for its size; a bitmap takes at most 256 bytes.

The first policy punched whenever that freed 1/64 of a segment. For `keys`, segments that were 99% dead
then got many small holes each, which delayed the deletions queued behind them on ext4 with `discard`:
peak space amplification rose from 3.9 to 10, and the drain from 3 s to 17 s. We first blamed the
recycling threshold, and lowering it changed nothing. A hole now counts as much as copying 1/1024 of a full
segment, and the peak is 3.8 again.

## Growth with age

`append` had three causes.

1. Merging eight small segments at a time copied each byte once. Waiting for 128 lowers write
   amplification over 96 epochs from 2.04 to 1.01. Over 400 epochs of 2.5 MB per server it is 1.80, and
   the checkpoint ratio 1.7: with no merge at all, a year's manifest would be larger than an epoch.
2. An analysis followed almost every commit, and did not yield between small replicas. It now follows an
   estimate of what can have died. The estimate only schedules; every removal rests on a full scan.
   An exact incremental analysis was only reasoned about: an error in its deltas would delete live data.
3. The benchmark's read has 64 KiB at every epoch but spans all steps, so it needs 96 disk reads at
   epoch 96 and 5 at epoch 5. Only a rewrite could avoid that. `--series-steps 3` compares like with like.

With it, the checkpoint ratio fell from 1.83 (1.36-1.90) to 1.02 (0.99-1.12) by the first two together.

Two attempts failed. Analyzing whenever the limit might be exceeded made analyses ever more frequent as a
container approached it, so a quarter must now be at stake while clients write. Sleeping 2 ms between the
slices of a scan gave no clear gain in the ratios, and raised the peak space of `keys` from 3.8 to 5.2.

At commit b9a676c, on an idle 8-core VM: 12 servers, 200 ranks, 96 epochs, four holding readers, 100 reads
per second and reader, and a server killed during aggregation. Ratios are epochs 92-96 over 3-7, as the
median (range) of three seeds. No run had a violation. Equal runs differ by more than 10%.

| Pattern, MB per epoch | Write amp. | Space amp. | Checkpoint ratio | Read p99 ratio |
|---|---|---|---|---|
| `tiles`, 300 | 1.01 | 1.01 | 0.77 (0.73-1.01) | 0.73 (0.70-1.24) |
| `keys`, 150 | 1.02 | 1.03 | 0.92 (0.87-0.95) | 1.06 (0.75-1.06) |
| `keys`, 30 | 1.03 | 1.04 | 1.22 (1.05-1.33) | 1.14 (1.08-1.16) |
| `append`, 50, `--series-steps 3` | 1.01 | 1.01 | 0.95 (0.69-1.06) | 0.72 (0.69-1.33) |
| `append`, 10, `--series-steps 3` | 1.01 | 1.01 | 1.10 (0.99-1.82) | 0.88 (0.78-1.19) |
| `append`, 10, whole series | 1.01 | 1.01 | 1.34 (0.97-1.41) | 1.44 (1.17-1.44) |
| `partial`, 1,000 | 1.11 | 1.18 | 1.35 (1.04-1.56) | 1.01 (0.68-1.06) |
| `partial`, 200 | 1.11 | 1.18 | 1.92 (1.57-2.19) | 1.74 (1.38-2.37) |
| `partial`, 200, 10 reads per second | 1.12 | 1.18 | 1.20 (1.17-1.43) | 0.67 (0.57-0.83) |

The earlier policy, which merged eight segments at a time, had checkpoint ratios of 1.21 and 1.33 for
`partial` with 200 MB, and a write amplification of 1.34, when other code differed too. With 4 s between
its epochs, the write amplification of `keys` with 30 MB is 1.055.

## What else grew

Five checkpoints and a hundred reads cannot resolve 10%, so `suite.py aging` now pools the samples of all
seeds. Two views found the causes: a profile of late epochs minus one of early epochs, and each epoch's
times averaged over seeds. We had blamed the overlay in reads for `partial`. With 5 reads per second instead
of 100, the overlay's CPU time was the same: it belonged to the analysis.

| Cause | Change | Gain by itself |
|---|---|---|
| The benchmark replayed the history of `partial` for each row that it verified. | once per read | Not timed alone. The benchmark's growth is now 3 of the 138 ms of CPU that a late epoch added. |
| An analysis overlaid a chunk's whole history once per retained epoch, with a bit per byte. | each write once, with a bit per element (measured together) | Bitmap CPU per late epoch 13.5 to 4.5 ms. Checkpoint ratio on 8 cores 1.59 to 1.42, five seeds, with overlapping intervals. |
| The filling extent cache made the buffer pool fault huge pages on the event loop, 23 ms of CPU per epoch. | a disk thread faults the next page | 32 cores, epochs 67-79: `partial` checkpoint 34 to 30 ms; slowest `append` read of an epoch 12-15 to 10 ms. On 8 cores the late ratios moved within the noise. |
| The kernel doubles the descriptor table at 64 and 128 descriptors, and waits for an RCU grace period. Every run stalled at epochs 26, 34, 89 and 96. | size it before threads start | The stalls of 15-20 ms are gone. Late p99 of `partial` on 32 cores 11.0 to 7.6 ms. |

These failed, or were not worth their cost:

| Attempt | Result |
|---|---|
| No extent cache for older epochs | `partial` checkpoint ratio 1.41 to 1.19, but `append` 1.21 to 1.84 |
| Cached extents on the heap, to avoid huge pages | `partial` 1.57 to 1.25, but `append` 1.32 to 1.62, and 13% more server CPU in the restart of `tiles` |
| Free lists of coroutine frames; `malloc` is a fifth of the growth of `append` | no change in CPU per GB |
| One or four disk reads at a time in a compaction, instead of 32 | Ratio 1.15 and 1.25 against 1.18. It postpones the work, and a compaction that falls behind costs space. |

Caching or rewriting the chunks that are often read was only reasoned about. Under the Zipf distribution
about a third of the reads go to positions that recur less than once in 60 epochs, and those set the p99.

### Result

`suite.py aging`: late over early, with the 90% confidence interval. The code is that of b7f02d9, except
that rows marked † lack the descriptor table and a few changes of the write path. No run had a violation.
The 32-core runs and those marked ‡ did not wait for idle aggregation.

| Pattern, MB per epoch | Cores | Seeds | Checkpoint ratio | Read p99 ratio | Write amp. | Space amp. |
|---|---|---|---|---|---|---|
| `tiles`, 100 † | 8 | 5 | 0.78 (0.72-0.85) | 0.84 (0.83-0.90) | 1.01 | 1.02 |
| `keys`, 30 † | 8 | 5 | 0.95 (0.90-0.99) | 1.10 (1.05-1.21) | 1.03 | 1.04 |
| `keys`, 30 | 8 | 5 | 1.04 (0.93-1.09) | 1.02 (0.94-1.13) | 1.03 | 1.04 |
| `keys`, 150 | 8 | 3 | 1.05 | 0.92 | 1.02 | 1.03 |
| `partial`, 200 | 32 | 10 | 1.27 (1.20-1.36) | 1.04 (0.85-1.22) | | |
| `partial`, 200 | 8 | 8 | 1.35 (1.31-1.44) | 1.26 (0.96-1.37) | 1.11 | 1.17 |
| `partial`, 200, 10 reads per second ‡ | 8 | 5 | 1.18 (1.13-1.23) | 0.80 (0.50-1.01) | | |
| `partial`, 1,000 | 8 | 5 | 1.18 (0.97-1.34) | 1.00 | 1.10 | 1.17 |
| `append`, 10 | 32 | 7 | 1.08 (0.93-1.26) | 0.99 (0.85-1.32) | | |
| `append`, 10 | 8 | 8 | 1.32 (1.26-1.37) | 1.56 (1.39-1.80) | 1.01 | 1.01 |
| `append`, 10, 10 reads per second ‡ | 8 | 5 | 1.06 (0.98-1.13) | 0.74 (0.64-0.97) | | |
| `append`, 10, `--series-steps 3` † | 8 | 5 | 1.05 (0.98-1.08) | 0.92 (0.69-1.36) | 1.01 | 1.01 |
| `append`, 10, `--series-steps 24` ‡ | 8 | 5 | 1.12 (1.06-1.19) | 1.09 (0.93-1.32) | | |
| `append`, 50 | 8 | 5 | 1.26 (1.21-1.48) | 1.55 (1.21-1.74) | 1.01 | 1.01 |

Two runs of `partial` with 1,000 MB ended with `no_space` after about 90 epochs: probably with the unused
tails of segment files, 15 GB of data took all 25 GB of the disk. Epochs 3 to 7 still include warm-up, which
flatters the ratios: `append` on 32 cores has 1.26 against epochs 11 to 15.

### What was still missed

- **The checkpoint time of `partial`** stays within 10% up to about epoch 85 on 32 cores. The container
  then reaches twice its live size, and its first compaction adds 8 ms to a checkpoint of 30 ms, mostly
  in the commit. By calculation, it lasts until the writes make the next one due. So the ratio
  compares epochs beside a compaction with epochs that need none; a higher space limit would only move
  the step past epoch 96. With 4 s between epochs, compaction runs in the pauses: five runs had checkpoint ratios of
  0.84 to 1.14, with a median of 0.98, at a write amplification of 1.48 to 1.52.
- **A whole series of `append`** is 96 chunks on all 12 servers, against 5 chunks at epoch 5. In the same
  late epochs the median read takes 1.6 ms for 3 steps, 3.7 for 24 and 6.1 for 96. The cost follows the
  series' length, not the store's age, and on 8 cores it is taken from the writers. Only a layout by time
  avoids it, and rewriting each byte once doubles the write amplification.

## What a block trace showed

The profiles had covered only CPU time. A trace of the disk's requests showed it busy for 85% of an `aging` run, and
a timeline of each thread's samples showed stalls. All figures are from 32 cores, with alternating runs. Their host
drifts by 10% and more, so each comparison holds only within its row.

| Cause | Change | Gain by itself |
|---|---|---|
| A 2 MB segment was preallocated to 8 MB or more, and truncated 500 ms later: 2 GB/s of discards, which began only after the early epochs. | [expected sizes](spare-space.md#expected-sizes) | `partial`: peak space 3.55 to 2.83, and no gain in time. |
| ext4 without a journal skips recently deleted inodes, such as those of the previous run. All servers searched one bitmap at once, for 4 ms per segment in late epochs. | `FS_TOPDIR_FL` on the parent of the data directories | `append`: server CPU 19.6 to 16.1 s/GB; mean checkpoint after epoch 32, 40.1 to 37.8 ms. |
| A burst of writes skipped the huge page that a thread was faulting, and faulted the next on the event loop, for 8 ms. | up to four pages ahead | 15 such stalls in a run of `append` became 0, but its p99 stayed at 19 ms. Late p99 of `partial` 14.3 to 8.9 ms, on a noisy host. |
| A compaction read one chunk at a time, in requests of 22 KB, and slept 20 ms after each group. It fell behind. | steps of 8 MiB across groups (measured together with the limit on reads in flight and the shorter slices below) | 380 epochs of `partial`: peak space 4.2 to 3.2. Checkpoints between compactions fell from 35 to under 30 ms, since they get recycled files. |
| It then went on to 1.5 times the live size, through ever fuller segments. | stop 1% below the limit, as at idle | 228 epochs: mean of the last 152, 36.8 to 32.0 ms; epochs 92-96, 46.7 to 33.9 ms; write amplification 1.09 to 1.06. |
| Its reads filled the disk's queue. | 512 KiB in flight | Epochs 92-96, 39.2 to 34.8 ms; the same mean. |
| A scan's slices did not count hidden entries. | count them, in slices of an estimated 0.15 ms | The slowest read of a late epoch took about 4.3 ms, against 5.7 with slices eight times as long. |
| Such slices got little time beside the 2 ms slices of writes. | a slice grows with the work before it | `keys` with 300 MB, one run: peak space 12.9 to 11.9, drain 10.1 to 5.6 s. |

The delay between a scan's slices during a stream of reads went from 5 to 1 ms, so that the shorter slices keep
their tenth of the time. That was only calculated.

These failed:

| Attempt | Result |
|---|---|
| A space limit of 3, 4 or 6 while clients write | With 4, the checkpoint ratio of `partial` was 1.01, but only because the first compaction moved past epoch 96. In one run each of 570 epochs, 4 and 6 were slower than 2, and with 6 the median read tripled. With the new compaction, 3 had a mean of 33.0 ms against 32.0, at a peak space of 4.1 against 2.8. The limit stays at 2. |
| Pacing a compaction's reads at 1.5 times the write rate | The same mean (32.3 against 32.6 ms), and no lower at epoch 96. |
| Joining reads across gaps of 64 KiB instead of 16 | No gain in two comparisons. |
| mimalloc, preloaded | `append`: mean 41.8 against 41.2 ms; late p99 20.6 against 18.7 ms. |

### Two series of runs

`suite.py aging --repeats 15`, an hour apart: the checkpoint ratio and the read p99 ratio. The commits differ only in
limits on memory and preallocation and in the delay of idle scans, so the series probably differ by the host's load.
No run had a violation. The figures before the changes pooled five seeds.

| Pattern | Before | a894654 | b52f391 | Both, pooled |
|---|---|---|---|---|
| `tiles` | 0.74, 0.91 | 0.72, 0.77 | 0.73, 0.95 | 0.73, 0.85 |
| `partial` | 1.36, 1.02 | 1.12, 0.84 | 0.93, 0.88 | 0.98, 0.93 |
| `keys` | 0.99, 1.13 | 0.98, 0.92 | 0.98, 1.07 | 0.97, 1.01 |
| `append`, three steps | 0.99, 0.78 | 0.78, 0.48 | 0.82, 0.48 | 0.80, 0.53 |
| `append`, whole series | 1.16, 1.47 | 1.16, 1.45 | 1.09, 1.15 | 1.11, 1.48 |

### Bounds

- **`partial`** alternates between about ten epochs beside a compaction, which take 15 to 25% longer than the first ones, and
  ten that take up to 10% less. Epochs 92 to 96 fall into the first compaction. It reads most of each input segment
  from a disk that was already 85% busy, so no schedule hides it while epochs run back to back.
- **A whole series of `append`** that misses the cache is 60 to 180 disk requests and 1 to 4 MB, on all servers. They
  queue behind batches of writes that take the disk 5 to 12 ms each. One 4 KiB block per step would still be 19 times the
  requests of epoch 5. Only a layout by time avoids them, and it would read and write each byte once more on the same disk.
- **`keys`** with 300 MB epochs has a cycle of 9 s, a third of it compaction. A scan waits for the disk in each of a
  server's 64 groups in turn. Its space therefore stops growing at about 20 s of writes, 12 times the retained size.
  Opening the next group early was not tried.

## A wrong guess: merging a subset

To bound its cost, a merge of small segments scanned only those segments, and dropped what they showed
to be hidden. That is right in an LSM tree, where a hidden version stays hidden. It is wrong here: an
eraser removes only its own rank's earlier records of its epoch, so an eraser in a segment outside the
subset can reveal another rank's version. A committed value was lost. The random model test had not
reached it; review did, and `MergeOfSmallSegmentsRespectsErasersInOtherSegments` reproduces it. A
subset merge now keeps every version.

## Cost of the overlay

For `tiles`, resolving overlaps in reads and analyses was the largest item in the server's profile.
Shares of the whole benchmark's samples, one run each on a shared, loaded machine:

| Change | Share of `find_visible_parts` |
|---|---|
| a bitmap with one callback per word | 10.6% |
| scan and fill whole words | 4.8% |
| also skip a region that a newer record repeats (a larger run: 6 servers, 1 GB) | 3.2% |

An analysis now skips the overlay where each epoch replaces a key as a whole: a value, or a chunk whose
disjoint regions repeat. A cache of hashes remembers which region lists are disjoint. Its gain was not
measured alone; the overlay had taken a tenth of the servers' samples for `tiles`.

## Cost of the merge

With 1 GB epochs of `keys`, the cursor's heap and its `memcmp` calls had a fifth of the servers' samples.
A tree of losers with offset-value codes compares integers instead. One run each on 8 cores, together
with the flat index directory and the overlay changes above:

| Server CPU | Before | After |
|---|---|---|
| `keys`, seven epochs, s/GB | 9.5 | 8.4 |
| `scatter`, six epochs, s/GB | 7.0 | 7.5 |
| restart of `scatter`, s | 5.4 | 4.0 |
| aggregation in `epochstore-index-benchmark --records 7500000`, mostly compaction, s | 9.2 | 8.6 |

While clients write, decoding and merging now have 9% of the servers' samples for `keys`, and 5% for
`scatter`. A compaction could skip the epochs after its inputs' first view; that would save about 2%, so it
was left out.

## Checks

`StoreModelTest` passed 1,200 further seeds in each of its four fault modes. It fails on each of these
mutations: ignoring the oldest retained epoch, dropping key tombstones early, ignoring the tombstone
horizon in an export, and skipping the manifest's sync.

Over 35,040 epochs the tests bound the segment count at 16 when overwriting and 64 when appending, the
bytes read by a restart at 16 KiB, and the entries examined per appending epoch at 200.

## Falling behind a saturated disk

With 1 GB epochs back to back on 32 cores, each index read waited 20 to 30 ms behind the writes. An analysis made them
one segment at a time, so it slowed as segments accumulated. A scan now reads ahead in all segments at once. One run each,
of 16 epochs before and 12 after:

| | Peak space | MB/s | Worst epoch, s |
|---|---|---|---|
| `scatter` | 11.1 to 4.3 | 349 to 514 | 6.6 to 2.6 |
| `keys` | 8.3 to 6.2 | 401 to 410 | 4.9 to 2.7 |

`keys` freed nothing in either run, because its segments need a compaction, which yields to writers. With 400 MB epochs,
its space stopped growing after about 30 s of writes.

All changes of [the block trace](#what-a-block-trace-showed) together, as commit e74e351 against b52f391, in three
alternating runs of 16 epochs of 500 MB. The ranges of the rates overlap.

| | Peak space | MB/s | Worst epoch, s |
|---|---|---|---|
| `scatter` | 4.3 to 3.7 | 567 (518-573) to 578 (478-584) | 1.0 (1.0-1.2) to 1.0 (1.0-1.4) |
| `keys` | 7.2 to 6.8 | 253 (237-392) to 366 (281-464) | 3.9 (3.7-4.0) to 1.9 (1.2-3.5) |
