# Commit time on one machine

## Problem

With 20,000 ranks on 400 servers that share 32 cores and one disk, a commit took 359 ms for `tiles` and 568 ms for
`scatter`, against a target of 250 ms. The command is that of [scaling](../../docs/reference/scaling.md). On the VM used here, the
same code took 276 to 295 ms (four runs) and 404 ms (one run).

## Breakdown

Temporary probes in every process wrote the monotonic time to shared memory. A figure is the time in ms from the last
acknowledgement until the last process ends the phase: the median of four epochs of one run. The last three columns
also have other storage changes made meanwhile, such as the removal of the truncation from the seal.

| End of the phase | `tiles`, 400, before | `tiles`, 400 | `tiles`, 1,000 | `scatter`, 400 |
|---|---|---|---|---|
| servers have the seal order | 58 | 39 | 116 | 211 |
| indexes are encoded | 70 | 62 | 118 | 286 |
| tails are written and synced | 125 | 161 | 185 | 424 |
| the commit is proposed | 140 | 174 | 239 | 433 |
| its entry is replicated | 162 | 186 | 300 | 438 |
| all ranks have the decision | 295 | 229 | 366 | 480 |
| tail per server, KiB | | 353 to 630 | 66 to 105 | 1,249 to 1,356 |

The leader usually orders the seal 1 ms after the last acknowledgement, so no round trip precedes the flush.

## The bound

Bare processes, released by a barrier, each wrote one tail to a preallocated file with `O_DIRECT` and called `fdatasync`.
Four rounds each:

| Processes | Tail, KiB | ms |
|---|---|---|
| 400 | 4 | 41 to 43 |
| 400 | 256 | 122 to 142; 137 to 159 with a truncation |
| 400 | 368, as in `tiles` | 174 to 183 |
| 400 | 1,288, as in `scatter` | 481 to 552 |
| 1,000 | 80, as in `tiles` | 123 to 142 |

On 400 servers the flush is therefore at the disk's limit for its bytes; it is slightly faster than this test, which
writes only new blocks. `tiles` spends another 70 ms on the reports, one log entry and the answers. `scatter` cannot
reach 250 ms with tails of 0.5 GB in all, and packing them and encoding their indexes takes 3.7 to 11.3 CPU seconds, or
120 to 350 ms of all cores. Only writing more of them before the seal would help, which was not tried. With a disk and a
core per server, the same work is 1.3 MB and 9 to 28 ms.

## Options

`tiles` on 400 servers. The disk varies so much between runs that a change is judged by its own phase.

| Option | Result |
|---|---|
| answer the writers before building the servers' directives | From replication to the last decision: a median of 62 ms (12 epochs) became 52 (9). The writers probably competed with 400 servers that install the epoch. Taken. |
| also record the certificates in the monitor only after that | 52 became 34 ms (12 epochs). Taken. |
| both, with map deltas and faster index merges | Commit time 233, 242 and 218 ms, against 276 and 284 in runs that alternated with them; 392 ms on 1,000 servers. The worst epoch took 446 ms. Checkpoint time did not improve: 1.36 to 1.53 s against 1.28 and 1.40. |
| serialize group histories instead of copying them | The median server has the seal order after 20 ms instead of 22. Not taken. |
| send 32 directives per loop iteration | 26 ms instead of 20. Not taken. |
| a staging delay of 20 ms instead of 100 | 213 and 210 against 229 ms, within the noise. Not taken. |
| no truncation at the seal | A wrong estimate: it took 30 to 60 ms per server, but without it `fdatasync` waits longer. 252 against 315 ms in one pair of runs; the bare test gains 14 ms. |
| tally reports before the last finish is logged | Only reasoned about. That entry waits behind the servers' writes, so it would gain about 10 ms, and only where coordinators share their disk. |

Slow commits in later epochs had another cause. `io_uring_submit` blocked servers' event loops for 250 to 750 ms, 130
times in nine epochs, so they were suspected, skipped and repaired. With `IOSQE_ASYNC` on writes, two runs had 4 and 45
such stalls, none above 500 ms, and no repair.
