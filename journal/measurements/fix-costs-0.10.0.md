# What the fixes of 0.10.0 cost

Commit 01e9f8ab against f3474d04 (0.9.0), in three alternating runs each on an otherwise idle virtual machine with 32 cores. Each cell lists all runs, in their order. Every run had new random data. No link was limited,
so these runs say nothing about the skipping of slow servers at full size.

## Checkpoints

`epochstore-bench checkpoint --servers 12 --writers 2000 --writer-processes 50 --readers 30 --epochs 5`, in `/dev/shm`. No run had an abort or a violation. The machine's host was busy during the first run of 0.9.0.

| Workload | Figure | 0.9.0 | 0.10.0 |
|---|---|---|---|
| three copies, 2 GB of tiles | checkpoint, ms | 1,650, 829, 771 | 790, 808, 769 |
| | commit, ms | 66, 45, 44 | 45, 50, 27 |
| | read p99, ms | 24, 27, 26 | 30, 26, 26 |
| | restart, GB/s | 2.9, 3.2, 3.2 | 3.1, 3.2, 3.2 |
| 8+2, 2 GB of tiles | checkpoint, ms | 624, 490, 484 | 509, 524, 472 |
| | commit, ms | 53, 50, 51 | 50, 53, 51 |
| | read p99, ms | 51, 39, 40 | 42, 41, 42 |
| | restart, GB/s | 1.1, 1.2, 1.1 | 1.1, 1.1, 1.2 |
| 200 MB of keys | checkpoint, ms | 457, 383, 380 | 397, 415, 384 |
| | commit, ms | 114, 112, 102 | 103, 90, 115 |
| | read p99, ms | 115, 114, 119 | 124, 104, 101 |
| | restart, MB/s | 439, 434, 428 | 378, 445, 437 |

## Other interfaces

Six servers on the machine's disk; seconds.

| Workload | 0.9.0 | 0.10.0 |
|---|---|---|
| `add_files`, eight files of 80 to 320 MB | 1.52, 1.54, 1.45 | 1.72, 1.69, 1.55 |
| `get-files` of them | 0.86, 0.80, 0.77 | 1.19, 1.05, 1.03 |
| `restore_files` of them, directly afterwards | 0.84, 0.87, 0.88 | 3.37, 2.95, 3.37 |
| 48 `write_dataset` calls with a 2-D coordinate | 4.74, 3.78, 3.98 | 4.10, 3.89, 3.87 |
| 50 point series through 48 epochs | 2.48, 2.49, 2.52 | 2.76, 2.48, 2.41 |
| 300 small commits from Python | 2.56, 2.71, 2.38 | 2.67, 2.47, 2.47 |
| four C threads, 3,000 queued reads each | 0.83, 0.89, 0.88 | 1.05, 0.98, 0.98 |

Restores now wait for the disk. In an earlier series with the opposite order, `restore_files` took 1.2 to 1.7 s and `get-files` 3.1 to 5.2 s, so the second restore is the slow one, probably because the disk limits its sustained rate.
In that series, 2,000 small files took about twice as long as with 0.9.0. The cause of the slower `add_files` was not examined; the earlier series showed no difference.

## The rolling upgrade

A cluster of 0.9.0 with 14 servers and three coordinators was upgraded, downgraded, upgraded again and finalized, under checkpointers of both releases that verified each epoch and a held snapshot. 19 nodes were killed, eight of them leaders,
and restarted with the release of the step, so that the cluster was mixed.

With three copies and with 4+2, one run each, 577 and 567 checkpoints committed. None aborted or read back wrongly, and the slowest took 1.0 s.

## After the changes to repairs and reads

Commit 5ce35022 against f3474d04, with the checkpoint command and the method above. No run had an abort or a violation. The other interfaces were not timed again.

| Workload | Figure | 0.9.0 | 0.10.0 |
|---|---|---|---|
| three copies, 2 GB of tiles | checkpoint, ms | 922, 740, 748 | 767, 782, 726 |
| | commit, ms | 49, 29, 30 | 27, 34, 26 |
| | read p99, ms | 20, 21, 26 | 22, 24, 24 |
| | restart, MB/s | 3,245, 3,380, 3,322 | 3,256, 3,348, 3,395 |
| 8+2, 2 GB of tiles | checkpoint, ms | 473, 474, 477 | **487, 501, 485** |
| | commit, ms | 58, 53, 51 | **60, 65, 69** |
| | read p99, ms | 34, 38, 35 | 35, 44, 42 |
| | restart, MB/s | 1,083, 1,253, 1,204 | 1,266, 1,259, 1,274 |
| 200 MB of keys | checkpoint, ms | 374, 383, 376 | 377, 383, 388 |
| | commit, ms | 99, 100, 107 | 97, 99, 96 |
| | read p99, ms | 97, 101, 113 | 100, 102, 101 |
| | restart, MB/s | 397, 405, 430 | 462, 457, 446 |

With 8+2, the median commit takes 12 ms longer, which makes the checkpoint 3% slower, and the median read p99 is 7 ms higher. The cause was not examined.

## After the changes to memory, space and credentials

Commit b6a8546b against f3474d04, three alternating runs on new random data, with the checkpoint command above. No run had an abort or a violation. The last workload keeps four old snapshots while it overwrites millions of keys in each of five epochs.

| Workload | Figure | 0.9.0 | 0.10.0 |
|---|---|---|---|
| three copies, 2 GB of tiles | checkpoint, ms | 1,006, 757, 756 | 746, 759, 752 |
| | commit, ms | 96, 38, 37 | 27, 36, 37 |
| | read p99, ms | 18, 23, 28 | 21, 24, 25 |
| | restart, MB/s | 3,427, 3,335, 3,189 | 3,496, 3,454, 3,451 |
| 8+2, 2 GB of tiles | checkpoint, ms | 458, 495, 485 | 493, 486, 495 |
| | commit, ms | 50, 52, 56 | **67, 53, 63** |
| | read p99, ms | 39, 40, 39 | **46, 40, 43** |
| | restart, MB/s | 1,321, 1,142, 1,157 | 1,211, 1,228, 1,244 |
| | a server's peak memory, MiB | 105, 107, 111 | **131, 130, 143** |
| 200 MB of keys | checkpoint, ms | 392, 377, 417 | 410, 404, 392 |
| | commit, ms | 115, 100, 101 | **124, 108, 116** |
| | read p99, ms | 99, 111, 106 | **114, 138, 116** |
| | restart, MB/s | 426, 453, 386 | 458, 421, 448 |
| 320 MB of keys with values of 32 bytes | checkpoint, ms | 1,229, 1,161, 1,157 | 1,066, 1,202, 1,249 |
| | read p99, ms | 205, 184, 202 | 187, 191, 209 |
| | a server's peak memory, MiB | 268, 275, 259 | 262, 267, 261 |

From Python and the command line, on six servers in memory, in seconds:

| Workload | 0.9.0 | 0.10.0 |
|---|---|---|
| 100,000 writes of 64 bytes to an array with dimension names | 0.48, 0.48, 0.48 | **0.72, 0.73, 0.72** |
| 200 small commits | 1.25, 1.35, 1.30 | 1.30, 1.27, 1.40 |
| 30 `write_dataset` calls with a 2-D coordinate | 0.75, 0.75, 0.76 | **0.84, 0.86, 0.87** |
| a write of 12 chunks of 32 MiB | 0.46, 0.45, 0.46 | 0.47, 0.48, 0.44 |
| three reads of them | 1.04, 1.11, 1.14 | **1.23, 1.25, 1.23** |
| `put-files`, eight files of about 1 GB in all | 1.10, 1.08, 1.00 | 1.12, 1.13, 0.99 |
| `get-files` of them | 0.40, 0.39, 0.41 | **0.44, 0.44, 0.41** |

The [log of an epoch's arrays](../design/coordinate-log.md) probably causes the slower small writes and datasets, and the responses in pieces the slower large reads. No cause was isolated. The C interface and encrypted connections were not timed.

The rolling upgrade above ran again with 40aba113. With three copies and with 4+2, one run with 19 kills each, 601 and 597 checkpoints committed, none aborted, and the slowest took 0.9 s.
