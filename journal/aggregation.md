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

## Two thresholds

The two targets conflict. Under uniformly random overwrites, holding 10% dead space means cleaning
segments that are about 80% live, which writes each byte about five times (calculated, not measured).
So compaction tolerates 50% dead space while clients write, and 10% once they have paused for 3 s.
`AggregationTest.CompactsPartialOverwrites` meets both targets with 96 epochs half a second apart. With
epochs minutes apart, the strict limit applies after each, and write amplification will be higher.
Punching holes in place of copying would avoid the conflict, and was not tried.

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

## Checks

`StoreModelTest` passed 1,200 further seeds in each of its four fault modes. It fails on each of these
mutations: ignoring the oldest retained epoch, dropping key tombstones early, ignoring the tombstone
horizon in an export, and skipping the manifest's sync.

Over 35,040 epochs the tests bound the segment count at 16 when overwriting and 64 when appending, the
bytes read by a restart at 16 KiB, and the entries examined per appending epoch at 200.
