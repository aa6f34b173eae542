# The manifest as a log of edits

CPU figures come from a shared 32-core machine under load and vary by a third. Byte counts repeat.

## Problem

Every change rewrote the state of all replicas. With three servers and 256 groups, a one-key commit wrote 17 kB per
server alone, and 9.2 MB beside 200 idle containers. An empty server had not caught up on 100 containers after 330 s and
16 GB of writes, since each of its 25,600 transfers rewrote the manifest.

## Options

| Option | Verdict |
|---|---|
| One log, replaced when it is full, as in LevelDB | Not built. One damaged block rolls back all later edits, and the restart then deletes the compacted segments that only those named. A new log also needs space on a full disk. |
| The same log in both files | Not built: two syncs per update. |
| Two logs, written alternately; each update appends the previous edit with its own | Chosen. It keeps one write and one sync per update, and damage anywhere still loses at most one. |

A file is preallocated at twice its snapshot, so snapshots add one to two bytes per byte of edits. Protobuf's merge is the
concatenation of two edits, and the manifests of older releases are logs without edits.

## Each change

| Change | Gain |
|---|---|
| the log | 30 commits beside 100 containers: server CPU 6.5 to 0.33 s. The catch-up takes 39 s and 387 MB. Beside 1,000 containers a commit wrote 46 kB, against 21 kB alone. |
| the revision under a metadata key of its own, apart from the server's 256 groups | 46 to 9 kB beside 1,000 containers, 21 to 14 kB alone. The 9 kB of 1,000 commits include no snapshot. |
| unchanged containers wait for the end of the writes, instead of being examined every second | their polling, about 30% of the servers' CPU beside 1,000 containers, left the profile |
| a table of each container's segments and their total size, in place of walks over all replicas' lists | 19% of the profile with 1,800 segments; the total did not change beyond the noise |
| a hash index of the replicas | their lookup was 8% of the profile; not measured by itself |
| coordinator snapshots become rarer as the state grows beyond 1 MiB | coordinator CPU beside 1,000 containers from 1.6 to 1.3 times that alone, one run each |

## Wrong guesses

- The manifest was taken for the only cost. With the log alone, 1,000 containers still tripled a commit's CPU.
- A random nonce in each snapshot was replaced by a hash of the files at the start, which is enough and deterministic.
- 430 kB per commit, 4 s after 200 containers were filled, looked like a snapshot. It was their idle compaction: after
  15 s the figure is 13 kB.

## What remained

CPU per one-key commit, relative to a second cluster that commits alternately; three rounds of 400 each. The target is 1.5.

| | Servers | Coordinators | Bytes per commit and server |
|---|---|---|---|
| beside 1,000 containers of 256 replicas | 1.92 to 2.05 | 1.09 to 1.22 | 9, 9 and, with snapshots, 27 kB, against 11 |
| the same with `GLIBC_TUNABLES=glibc.malloc.tcache_count=4000` | 1.33 to 1.63 | 1.17 to 1.27 | |
| in a container with 1,800 segments | 1.73 to 2.28 | 1.0 | 15 kB against 9 |

**The servers missed the target.** With many containers, most of the excess is `malloc`: a commit's reports make thousands of
small allocations, which cycle through the free blocks of a heap of 200 MB. Disabling fastbins changed nothing. With many
segments, aggregation's scheduling and the first view after a commit still visit each segment.

## Allocations and lookups

The same method, on the busy machine. The 1,800 segments have 256 KiB each, and are compared with the same data in two.

| Servers' CPU per commit, relative | 1,000 containers against 1 | 1,800 segments against 2 |
|---|---|---|
| before (with 1,550 segments) | 2.29, 1.93, 2.23 | 1.65, 1.61, 1.66 |
| the replica index and the installed batches in tables per container; 200 µs per segment between aggregation steps without work | 1.98, 2.55, 2.31 | 1.61, 1.54, 1.56 |
| those and `SmallBlockCache`, in the same run as the last row | 1.79, 1.76, 1.50 | 1.37, 1.33, 1.52 |
| the same code, with two clusters taking turns instead of four or eight | 2.02, 1.54, 1.35 | 1.29, 1.24, 1.25 |

The target is met for segments, and **narrowly missed for containers**. A commit takes 3.1 to 3.6 ms per server alone. Each
first round began 20 s after the containers were filled. Coordinators are at 1.20 to 1.35 and 1.04 to 1.07.

- The tables cut `get_replica` from 1,918 to 212 samples of about 30,000, and the spacing cut `list_usages` from 2,039 to 637. Neither
  shows in the totals, since the second row's run had twice as many clusters competing for the CPU's cache. The spacing helps only
  frequent commits: one that follows a pause still visits each segment once.
- The cache keeps up to 256 KiB for each of 16 sizes, in the `epochstore` executable's node threads only. Its first version
  linked the free blocks, and `operator new` then took 6 to 15% of the profile in cache misses. Arrays of pointers need no such load.
- `tcache_count` can only be set in the environment, and has no bound in bytes. Another allocator would be a new dependency, and
  [gained nothing](small-records.md#against-the-corrected-roofline) for writes. Packed columns in the reports would remove the allocations, but
  change every message of a commit.

A snapshot is encoded in one step of the event loop, and a restart reads both files whole.
