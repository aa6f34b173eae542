# What the fixes of 0.5.0 cost

Commits `3a6abfe` (0.4.0) and `4f6fb1f` ran five times each, alternately, on an otherwise idle virtual machine with 32 cores.
Cells are medians with their ranges. Each `bug-*.md` file has its fix's costs in space and availability.

```
epochstore-bench checkpoint --servers 12 --writers 2000 --writer-processes 50 --readers 30 --epochs 5 --epoch-bytes BYTES --pattern PATTERN
```

| Pattern | Version | Checkpoint, ms | Commit, ms | Read p99, ms | Restart, ms | Server CPU, s/GB |
|---|---|---|---|---|---|---|
| `tiles`, 500 MB | 0.4.0 | 523 (489-641) | 29 (28-39) | 14 (13-14) | 460 (360-560) | 3.2 (2.8-3.6) |
| `tiles`, 500 MB | 0.5.0 | 583 (508-646) | 34 (32-38) | 16 (14-18) | 440 (380-550) | 3.1 (3.0-3.5) |
| `blocks`, 500 MB | 0.4.0 | 527 (487-609) | 18 (18-22) | 12 (10-14) | 240 (230-270) | 2.2 (2.1-2.5) |
| `blocks`, 500 MB | 0.5.0 | 509 (444-607) | 24 (17-33) | 12 (11-14) | 230 (230-270) | 2.2 (2.1-2.6) |
| `keys`, 100 MB | 0.4.0 | 317 (287-364) | 166 (122-182) | 152 (127-168) | 370 (340-410) | 22.5 (21.2-25.0) |
| `keys`, 100 MB | 0.5.0 | 311 (293-370) | 153 (119-191) | 143 (136-179) | 370 (350-390) | 22.0 (20.9-26.2) |
| `scatter`, 200 MB | 0.4.0 | 514 (461-570) | 110 (93-128) | 60 (56-81) | 250 (180-280) | 20.5 (20.0-21.6) |
| `scatter`, 200 MB | 0.5.0 | 530 (470-600) | 121 (103-136) | 70 (56-86) | 270 (250-360) | 20.3 (19.5-22.1) |
| `partial`, 300 MB | 0.4.0 | 64 (60-69) | 38 (35-39) | 15 (11-17) | 260 (250-350) | 4.5 (4.3-5.0) |
| `partial`, 300 MB | 0.5.0 | 72 (65-81) | 40 (37-47) | 16 (12-26) | 300 (270-370) | 5.2 (5.0-6.1) |

| One Python process, three servers | 0.4.0 | 0.5.0 |
|---|---|---|
| put of one byte, µs of CPU | 1.2 (1.2-1.4) | 4.2 (2.8-5.0) |
| assignment of one element, µs of CPU | 2.8 (2.7-3.1) | 5.7 (5.6-10.1) |
| epoch with one attribute, ms | 5.9 (5.1-6.8) | 8.2 (7.6-8.8) |

Three earlier pairs of runs compared `1bac2e7`, in which a commit did not yet wait for the servers' records. The small epoch then took
6.3 ms against 5.7, so that wait costs about 2 ms. Median checkpoints were 1 to 9% slower, and 18% for `partial`.

The Python calls probably pay for [committing whole or not at all](bug-call-commits-in-part.md), and `partial` for
[bounding a chunk's history](bug-chunk-history-blocks-event-loop.md). Neither was measured separately. Nothing ran on separate machines.
