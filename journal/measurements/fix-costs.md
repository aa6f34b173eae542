# What the fixes since 0.4.0 cost

## 0.5.0

Commits `3a6abfe` (0.4.0) and `4f6fb1f` ran five times each, alternately, on an otherwise idle virtual machine with 32 cores.
Cells are medians with their ranges. Each bug file has its fix's costs in space and availability.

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

The Python calls probably pay for [committing whole or not at all](../bugs/client/call-commits-in-part.md), and `partial` for
[bounding a chunk's history](../bugs/storage/chunk-history-blocks-event-loop.md). Neither was measured separately. Nothing ran on separate machines.

## 0.6.0

The same method, for `3a6abfe` and `d949c36`.

| Pattern | Version | Checkpoint, ms | Commit, ms | Read p99, ms | Restart, ms | Server CPU, s/GB |
|---|---|---|---|---|---|---|
| `tiles` | 0.4.0 | 606 (480-786) | 36 (27-43) | 14 (13-24) | 480 (410-662) | 3.4 (3.1-3.9) |
| `tiles` | 0.6.0 | 653 (488-712) | 42 (29-48) | 13 (12-19) | 469 (363-502) | 3.3 (3.0-3.4) |
| `blocks` | 0.4.0 | 596 (461-605) | 25 (11-32) | 12 (11-13) | 243 (205-246) | 2.4 (2.1-2.4) |
| `blocks` | 0.6.0 | 545 (484-631) | 27 (16-30) | 12 (11-13) | 245 (216-249) | 2.4 (2.1-2.5) |
| `keys` | 0.4.0 | 322 (294-348) | 164 (108-196) | 146 (129-251) | 380 (330-398) | 22.7 (21.6-23.9) |
| `keys` | 0.6.0 | 354 (294-378) | 171 (151-182) | 160 (140-170) | 398 (358-431) | 23.9 (23.0-27.0) |
| `scatter` | 0.4.0 | 576 (457-596) | 120 (72-131) | 68 (57-75) | 276 (257-1477) | 20.9 (19.7-22.3) |
| `scatter` | 0.6.0 | 529 (504-592) | 112 (101-138) | 60 (53-67) | 321 (276-542) | 22.4 (20.2-23.4) |
| `partial` | 0.4.0 | 68 (54-73) | 39 (29-43) | 16 (8-18) | 284 (274-322) | 4.8 (4.4-4.9) |
| `partial` | 0.6.0 | 77 (71-119) | 45 (42-63) | 18 (13-21) | 289 (282-586) | 5.8 (5.2-7.9) |

| One Python process, three servers | 0.4.0 | 0.6.0 |
|---|---|---|
| put of one byte, µs of CPU | 1.6 (1.1-2.1) | 4.2 (2.7-5.5) |
| assignment of one element, µs of CPU | 4.5 (2.6-5.7) | 6.5 (5.3-8.2) |
| epoch with one attribute, ms | 6.0 (5.5-6.7) | 9.7 (8.8-16.2) |
| pin, ms | 1.0 (0.9-1.2) | 2.6 (2.2-4.5) |

A commit now also waits until its [publication is in the log](../bugs/log-recovery/new-leader-forgets-published-commit.md), and a pin until
[servers have recorded it](../bugs/log-recovery/restored-log-is-served.md).

### Many containers and groups

Eight threads created 120 containers on three servers with 4,096 groups, and committed one epoch in each that replaces an object.
`639bbf7` (0.5.0) and `d9264a4` ran side by side, three times, on a machine with a load average near 50.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| time, s | 32 (27-32) | 48 (43-73) |
| CPU time of a server, s | 25 (22-26) | 42 (37-64) |
| its resident memory, MiB | 442 (388-447) | 508 (502-788) |
| a manifest file, MB | 56 (47-58) | 80 (77-81) |
| bytes that it wrote, MB | 236 (215-237) | 393 (390-396) |

The [replica digests](../bugs/losses/aggregated-epochs-declared-lost.md) enlarge the manifest. The longer time was [a bug](../bugs/log-recovery/record-requests-delay-busy-servers.md).

A one-key commit writes 24 kB per server, against 14 kB in 0.4.0, also beside 200 other containers. A measurement of 2 to 3 MB had included
the single compaction of those containers, which starts 3 s after the last write. On one core, 0.4.0 showed 0.8 MB in the same way.

## 0.7.0

The same method with four runs each, for `3a6abfe` and `5a429c9`.

| Pattern | Version | Checkpoint, ms | Commit, ms | Read p99, ms | Restart, ms | Server CPU, s/GB |
|---|---|---|---|---|---|---|
| `tiles` | 0.4.0 | 541 (526-698) | 26 (25-35) | 14 (13-17) | 430 (396-610) | 3.0 (2.9-4.5) |
| `tiles` | 0.7.0 | 596 (559-664) | 34 (30-41) | 13 (12-14) | 474 (398-561) | 3.4 (3.1-3.7) |
| `blocks` | 0.4.0 | 566 (506-603) | 24 (18-30) | 12 (11-13) | 243 (233-286) | 2.5 (2.2-3.0) |
| `blocks` | 0.7.0 | 586 (552-623) | 25 (22-43) | 11 (11-12) | 244 (242-249) | 2.4 (2.4-2.8) |
| `keys` | 0.4.0 | 310 (295-363) | 154 (125-161) | 150 (132-164) | 355 (336-433) | 22.0 (21.8-26.0) |
| `keys` | 0.7.0 | 342 (317-355) | 161 (148-177) | 155 (126-174) | 374 (351-420) | 24.8 (24.1-27.6) |
| `scatter` | 0.4.0 | 509 (496-599) | 100 (87-111) | 65 (56-86) | 250 (229-292) | 20.5 (20.1-23.9) |
| `scatter` | 0.7.0 | 554 (537-581) | 130 (93-140) | 67 (60-77) | 331 (296-353) | 23.3 (22.2-25.5) |
| `partial` | 0.4.0 | 66 (65-70) | 37 (35-42) | 18 (17-19) | 279 (267-293) | 4.8 (4.7-5.2) |
| `partial` | 0.7.0 | 78 (76-81) | 46 (42-48) | 18 (16-19) | 301 (274-371) | 5.9 (5.8-6.6) |

| One Python process, three servers | 0.4.0 | 0.7.0 |
|---|---|---|
| put of one byte, µs of CPU | 1.0 (0.9-1.6) | 2.9 (2.6-4.5) |
| assignment of one element, µs of CPU | 2.9 (2.8-3.0) | 5.9 (5.5-9.1) |
| epoch with one attribute, ms | 5.6 (5.4-6.4) | 9.4 (8.2-10.0) |
| pin, ms | 1.0 (0.8-1.1) | 2.4 (2.2-2.8) |

## 0.8.0

Four runs each of `3a6abfe` and `60c5915`. The host delayed the processors by a total of over 60 s in one run of 0.4.0 and in two of 0.8.0, which raises
the medians of 0.8.0. The Python loops differ from the earlier ones, so compare only within this section.

| Pattern | Version | Checkpoint, ms | Commit, ms | Read p99, ms | Restart, ms | Server CPU, s/GB |
|---|---|---|---|---|---|---|
| `tiles` | 0.4.0 | 574 (421-670) | 28 (22-37) | 14 (12-16) | 458 (371-797) | 3.2 (3.0-3.7) |
| `tiles` | 0.8.0 | 554 (500-742) | 34 (32-48) | 12 (11-18) | 406 (355-519) | 3.1 (2.9-4.0) |
| `blocks` | 0.4.0 | 524 (406-669) | 22 (13-34) | 11 (11-14) | 244 (215-298) | 2.2 (2.0-2.8) |
| `blocks` | 0.8.0 | 507 (455-688) | 24 (20-36) | 12 (9-13) | 232 (214-294) | 2.2 (2.1-2.7) |
| `keys` | 0.4.0 | 286 (255-432) | 128 (110-199) | 124 (114-197) | 408 (338-423) | 21.2 (20.1-27.7) |
| `keys` | 0.8.0 | 314 (284-433) | 150 (142-214) | 147 (113-177) | 465 (314-705) | 22.6 (21.6-27.8) |
| `scatter` | 0.4.0 | 500 (432-677) | 110 (84-124) | 74 (59-85) | 280 (215-298) | 19.5 (18.7-22.5) |
| `scatter` | 0.8.0 | 654 (466-846) | 111 (76-142) | 86 (62-109) | 344 (234-452) | 23.5 (20.7-27.1) |
| `partial` | 0.4.0 | 66 (62-89) | 35 (32-46) | 16 (15-21) | 275 (265-462) | 4.5 (4.3-5.2) |
| `partial` | 0.8.0 | 88 (68-143) | 52 (38-65) | 16 (8-20) | 278 (260-487) | 6.2 (5.1-8.4) |

| One Python process, three servers | 0.4.0 | 0.8.0 |
|---|---|---|
| put of one byte, µs of CPU | 1.1 (1.0-1.8) | 3.1 (2.6-5.4) |
| assignment of one element, µs of CPU | 2.8 (2.7-3.7) | 6.1 (5.5-9.0) |
| epoch with one attribute, ms | 5.6 (5.4-7.7) | 8.8 (7.5-12.7) |
| pin and release, ms | 1.8 (1.5-2.3) | 3.4 (2.9-3.7) |

With [each rank's own base](../bugs/conflicts/peer-dependency-hides-conflict.md), a model tester measured 16.9 MB of log for 20,000 ranks, against 12.9 MB in 0.7.0.
