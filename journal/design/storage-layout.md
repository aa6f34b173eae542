# Storage layout

All timings were taken on a shared, loaded machine (load average 50 to 400 on 32 cores, one virtual
disk, ext4). They guided decisions and are not benchmark results.

## Problem

A server must take an epoch at disk speed, make it durable with one sync, free it without copying,
and still read small records from it efficiently.

## Segments per epoch

| Option | Verdict |
|---|---|
| one log for all epochs | Only reasoned about. Freeing an overwritten checkpoint would copy whatever is interleaved with it. |
| one file per group and epoch | Only reasoned about. Reads are local, but a seal costs 30 to 256 syncs. |
| an embedded LSM store | Only reasoned about. It rewrites payloads in each level, and its threads cannot run in the simulator. |
| segments per epoch, all groups together | Chosen. Write amplification was 1.003 for `tiles` and 1.000 for `blocks`. |

## Arrival order failed for small batches

With 2,000 ranks and 100 MB per epoch, a `scatter` batch holds about one 200-byte record. In arrival
order each cost a disk request: on 3 servers the restart read did not finish in 30 s, nor did
aggregation.

Batches up to 8 KiB now wait in a window and are written sorted by group, and small payloads are read
through cached pages. These landed together with the index changes of `index-design.md`, so their
separate gains were not measured. One run each:

| | Before | After |
|---|---|---|
| `scatter`: restart read | over 30 s | 2.4 s |
| `scatter`: median read | 0.96 s | 0.18 s |
| `scatter`: server CPU s/GB | 41 | 31 |
| `keys`: server CPU s/GB | 35 | 24 |
| `keys`: restart read | 22.6 s | 17.5 s |
| `keys`: median read | 0.20 s | 0.36 s (the load average had risen from 175 to over 300) |

The window leaves up to 12 MiB for the flush at seal, which is why larger batches bypass it.
[Small records](small-records.md) describes how windows came to be stored without their framing.

## Fresh, preallocated and recycled files

A throwaway script wrote 256 MiB with four threads, 1 MiB `O_DIRECT` writes and one `fdatasync`, nine
times in alternation.

| File | GB/s, median (range) | CPU s/GB |
|---|---|---|
| fresh, extended by the writes | 0.17 (0.12 to 0.81) | 0.48 |
| fresh, after `fallocate` | 0.59 (0.43 to 1.33) | 0.19 |
| recycled | 0.58 (0.33 to 1.72) | 0.17 |

Preallocation went into the store. For `blocks` (3 servers, 600 MB epochs, three alternating runs) the
write rate went from 313, 341 and 395 MB/s to 385, 435 and 483, and server CPU from 3.3, 3.1 and 2.7
s/GB to 2.4, 2.2 and 2.2.

From that script we first concluded that recycling gains nothing. That was wrong: the script left out the
deletion, and on a file system mounted with `discard` each commit that freed an epoch stalled the next
epoch's writes for about 0.4 s. Both are now built. On two idle 8-core virtual machines, with 4 servers,
500 ranks and 700 MB epochs back to back (epochs 5 to 9 of three alternating runs, in MB/s):

| Pattern | Fresh | Recycled |
|---|---|---|
| `blocks` | 607, 701, 528 | 763, 894, 800 |
| `tiles` | 645, 633, 597 | 1,029, 844, 918 |

Recycling is the default. Spare files are deleted a few seconds after the last write, so they cost no
space at rest, and a job that pauses for minutes between checkpoints neither gains nor loses, unless it sets
`spare_segment_retention_ms` (`data-path.md`). A scan after
a crash tells old batches from new ones by their container and epoch. Only finished segments are recycled,
because an abandoned one may have writes in flight.

## The manifest

The first version wrote a temporary file and renamed it. In the model test, a disk that another
program had filled could not take the manifest that would have freed space, and an import waited for
it for ever. Two preallocated files, overwritten alternately, need no new space and one sync instead
of two.

That removed a directory sync on which deletions had silently relied: after a power loss the deleted
segments came back and were scanned. Large deletions now sync the directory themselves.

## Faults found by tests

| Fault | Found by | Fix |
|---|---|---|
| A discarded batch became visible when its group later installed the same epoch from the same segment. | review, then a directed test | A discard ends the open segment. |
| A restart on a full disk forgot durable batches: it registered their torn copies first, skipped the durable ones as duplicates, and then dropped the torn segment. | model test | Batches are registered only once their segment is durable. |
| A restart read every pending segment, which can be a whole checkpoint. | review | Full segments end with a batch table and are listed in the manifest. |
| A restart forgot damage, and one transient read error was permanent damage. | review | The flag is in the manifest; reads are retried; damaged replicas are rechecked. |
