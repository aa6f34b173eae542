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
peak in two tables in `/dev/shm`, and compares their sums with the memory that is available now. A backlog needs an earlier `commit_async`, because a caller that waits for its
commit gains nothing from one, and an import of terabytes must not take half of a host.

## Memory pressure

| Option | Verdict |
|---|---|
| `MADV_FREE` on the backlog, so that the kernel takes it before it kills anything | Not built. It is the only race-free option, but the kernel reclaims such pages in turn with the page cache. A model that writes history files during the drain would lose checkpoints while memory is plentiful. |
| PSI triggers or `memory.pressure_level` | Not built. They fire once reclaim has begun, and without page cache that is the moment of the kill. |
| polling, at an interval in which the processes cannot take the margin at 20 GB/s each | Chosen. |

After one abort the host's processes use no backlog, so that a model with a periodic peak cannot lose every checkpoint.
