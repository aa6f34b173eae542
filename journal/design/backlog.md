# The backlog: computing while a checkpoint drains

## Problem

With the default buffer of 128 MiB, a rank of 3 GB was blocked for 95% of its checkpoint. A host budget avoided that, but users had to size it,
and each checkpoint paid for new shared pages.

## Where the memory is

CPU seconds per GB with eight processes on a loaded 32-core EPYC, Linux 7.3, `shmem_enabled=never`:

| Copy of blocks of 16 KiB into | Copy | Release |
|---|---|---|
| resident huge pages | 0.06 to 0.13 | |
| new private huge pages | 0.10 | 0.005 |
| new shared pages of 4 KiB | 0.92 to 1.04 | 0.28 to 0.35 |
| new shared pages after `MADV_COLLAPSE` | 0.12 to 0.22 | 0.006 |
| memory that the virtual machine has never used | 1.4 to 2.8 | |

| Option | Verdict |
|---|---|
| enlarge the shared pool, with `MADV_COLLAPSE` | Not chosen. It saves a copy, but costs eight times as much before Linux 6.1. The pool's size is fixed when the client connects, so every process would reserve gigabytes of address space in itself and its agent. |
| private huge pages that feed the pool of 128 MiB | Chosen. The library thread copies each batch once more. A process can drop these batches without waiting for its agent. |

The pool itself now uses `MADV_COLLAPSE`, since it is released between real checkpoints. A writer takes free space in the pool even while it has a backlog, which saves that batch's copy.

## How much

The cgroup's own peak is useless: it includes the page cache and earlier backlogs. Each process therefore publishes its backlog and its distance from its own
peak in two tables in `/dev/shm`, and compares their sums with the memory that is available now. It publishes that distance at every checkpoint, [also without a backlog](../bugs/client/backlog-ignores-peaks.md). A backlog needs an earlier `commit_async`, because a caller that waits for its
commit gains nothing from one, and an import of terabytes must not take half of a host.

## Memory pressure

| Option | Verdict |
|---|---|
| `MADV_FREE` on the backlog, so that the kernel takes it before it kills anything | Not built. It is the only race-free option, but the kernel reclaims such pages in turn with the page cache. A model that writes history files during the drain would lose checkpoints while memory is plentiful. |
| PSI triggers or `memory.pressure_level` | Not built. They fire once reclaim has begun, and without page cache that is the moment of the kill. |
| polling, at an interval in which the processes cannot take the margin at 20 GB/s each | Chosen. |

After one abort the host's processes use no backlog, so that a model with a periodic peak cannot lose every checkpoint.

An explicit host budget works as before, so [its excess of one record](../bugs/agent/host-budget-exceeded-by-one-record.md) remains. A backlog has no such case, since no process waits for another's memory.

## The encoder

The model is blocked for as long as it compresses. CPU s/GB of one thread with records of 3.2 MB, on the loaded machine; `memcpy` takes 0.08:

| Step | Ocean | Random bits, 8+2 |
|---|---|---|
| before | 0.34 to 0.36 | 0.22 to 0.39 |
| the packing loop prefetches the next block, which is gathered on the stack and encoded at its final address | 0.24 to 0.29 | unchanged |
| no bitmap for 64 words without a repeated one, no pass for the used bits, and no copy after decoding | 0.24 to 0.26 | unchanged |
| a fragment's source rows are prefetched four ahead | | 0.17 to 0.31 |

The last step had gained nothing [on an Intel machine](coded-writes.md#the-encoder). Twelve rows ahead, or the whole record at once, gained less. The verifying decode stays, and takes about a quarter.

## Results

`scripts/benchmark/real_size.py --rank-bytes 2000000000` at f668f57b, on an idle 32-core EPYC virtual machine with `memcpy` at 25 to 31 GB/s and plain TCP at 17 to 20:

| Run | GB/s | Blocked, in `memcpy` times | CPU s/GB: rank; agent; servers |
|---|---|---|---|
| ocean, fixed buffer | 5.7 | 4.8 | 0.93; 1.5; 1.9 |
| ocean, backlog | 5.1 | 4.4 | 1.08; 1.7; 2.1 |
| the same with `--touch-free-memory` | 5.3 to 5.5 | 3.5 to 3.8 | 1.04; 1.5; 2.0 |
| random bits, fixed buffer | 3.9 | 7.1 | 0.71; 2.4; 3.0 |
| random bits, backlog, `--touch-free-memory` | 3.6 to 3.8 | 4.0 to 4.1 | 1.09; 2.4; 3.0 |
| random bits, fixed buffer, TLS | 3.3 | 7.5 | 0.45; 3.8; 3.7 |
| random bits, fixed buffer, 8+2 | 6.3 | 4.3 | 1.10; 0.96; 1.4 |

The backlog costs 3 to 10% of the rate. The targets of 3 `memcpy` times, 6.6 GB/s and 10 GB/s with 8+2 are missed.

The gain grows as the link gets slower. With loopback limited by `tc`, ocean state, and single runs at a load average of 80 to 100:

| Link; state per rank | Checkpoint, s | Blocked, s: first checkpoint; with the backlog | The model thread's CPU time in the latter, s |
|---|---|---|---|
| 34 Gbit/s; 2 GB | 8.1 to 8.7 | 8.6; 2.4 | 0.88 |
| 8 Gbit/s; 0.5 GB | 8.5 | 6.7; 0.5 | 0.23 |

The first row took 49 s in all. On the idle machine, the same command had not ended after 150 s, and the cause is unknown.

**What stands in the way** is [memory bandwidth](../measurements/memory-bandwidth.md), which the ranks here share with the agent and all servers. A rank takes 1.0 s/GB on that machine and 0.25 alone.
Random bits, which are only copied and hashed, block for longer than ocean state. In the agent's profile, the kernel's copy takes 28%, new socket pages 10% and the release of spin locks, probably in wake-ups, 12%;
no function of ours reaches 1%. Only zero-copy sends could remove those, and loopback cannot measure them.

| Not chosen | Why |
|---|---|
| raw records in the backlog, compressed by the library thread | The run with random bits is its lower bound, and is no better. It also needs 1.45 times the memory, and MPI binds that thread to the model's core. |
| non-temporal stores for each block and for the backlog's copy | In single runs on the idle machine, ocean state was blocked for 2.04 s instead of 1.95. Only random bits gained: 1.48 s instead of 2.02, and 13 to 20% of the rank's CPU time. |
| pausing the drain while the model writes | It would probably meet the target here, but only by removing the traffic of servers that a real host does not run. Real links would idle meanwhile. |
| keeping the backlog's pages until the next checkpoint | It avoids the faults of a hypervisor that takes free pages back, but the job's resident memory would stay high. |

## Other inputs

CPU time of the calling thread on the loaded machine. A plain array takes 0.3 to 0.6 s/GB from Python, in any memory order; Fortran sections with halos take 0.9, and the commands for arrays and files 1.3 to 2.1, including their threads and tmpfs.

| Input | Before | After | Cause |
|---|---|---|---|
| `array[:, cells] = values`, with 20,000 unsorted cells and 60 levels, ns per element | 144 to 157 | 84 to 97 | four radix passes over all segments; now one, and three within the cache |
| a million random indexes, write; read | 126 to 155; 101 to 113 | 83 to 92; 74 to 88 | the same |
| a million sorted indexes, write; read | 62 to 71; 39 to 43 | 45 to 55; **61 to 70** | the slower read has more page faults, whose cause was not found |
| transposed bytes, ns per element | 2.9 to 3.6 | 0.5 | a call of `memcpy` per element |
| a masked array, s/GB | 3.8 | 1.7 to 2.1 | three passes with a boolean index |
| `update()` with a dict, µs per pair | 3.8 | 1.5 | an error message was formatted for each pair |
| `put`, µs | 1.1 to 1.8 | 0.5 to 0.7 | [the Python frame](bindings.md) |

Index lists remain the worst case, at 20 times the cost of a tile: each element takes 24 bytes of new memory, and several divisions.
