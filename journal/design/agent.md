# One agent per client host

With one process per rank, each server has 20,000 connections that carry small frames.

## The cut

This section describes 0.3.0. [agent-sessions.md](agent-sessions.md) supersedes its first row.

| Option | Verdict |
|---|---|
| the agent also holds the coordinator session | not built: it would have to prove each rank's liveness, and hand pins over when it dies. Followers already relay 20,000 sessions. |
| a tunnel per process and server | not built: 80,000 channels per host would each ping, and batches would share no frames |
| batches and server calls only | chosen |

Both are idempotent, so a process repeats them if the agent fails, and no epoch aborts. Leases and pins never touch the
agent. A batch's memory is released separately from its acknowledgement, because a skipped server's socket can still
refer to it. A process never reuses the memory that it shared with an abandoned agent, which may resume.

## Measurements

600 processes, 100 fields, 12 servers; one run per line. Writer CPU includes the agent.

| Set-up | Path | Checkpoints, s | Read p99, ms | Restart, s | CPU s/GB: server; writer |
|---|---|---|---|---|---|
| separate machines, 200 Mbit/s, roofline 10.0 s | agent | 10.8, 10.7, 10.9 | 61 | 4.2 | 5.6; 13.1 |
| the same, three earlier builds | direct | 13.5, then 11.0-12.0 | 77-110 | 5.5 | 14-15; 28-30 |
| separate machines, unlimited, roofline 5.0 s | agent | 5.3, 5.9, 7.6 | 58 | 3.8 | 3.3; 7.2 |
| the same | direct | 8.2, 6.4, 5.9 | 73 | 5.7 | 5.9; 11.4 |
| `limited_links.py` on a busy machine, nominal 4 s | agent | 4.4; worst 91% of the roofline | 114 | 1.8 | |
| the same | direct | 4.6; worst 64% | 429 | 5.4 | |

The agent uses less CPU and restarts faster on both kinds of link; on unlimited ones the checkpoint times overlap. It is
therefore the default from five clients per host. Fewer connect directly, since the agent adds a hop and a copy to each
read. That threshold and the thread count are reasoned, not measured, and neither is the CPU per GB against many ranks
per process on the same workload.

## Under a scheduler

The first identity hashed `/proc/self/cgroup` and the PID namespace. Slurm gives each task a cgroup, so every rank got an
agent and a whole budget: 456 MiB were buffered under a budget of 64. The identity is now the job step.

| Where the budget's counters live | Verdict |
|---|---|
| in the agent's memory (0.3.0) | replaced: lost at a restart, and multiplied by every cause of a second agent, such as another credential |
| a socket that every member process serves | not built: a forked child or a paused member keeps the listener and blocks new members |
| a file in `/dev/shm` alone | misses `apptainer --containall`, where `/dev/shm` is private but the network namespace is shared |
| that file, and the agent hands its first process's table to the others | chosen |

A slot is freed through a lock on its byte, which works across PID namespaces and needs no server. An open file description
lock is inherited by a forked child, and a process-associated lock does not separate two clients of one process. The lock is
therefore held only by a `MADV_DONTFORK` mapping, after its descriptor is closed.

A restart doubled the memory because each channel had its own pool, and the batches were copied to the new one. The rule
behind that, never to reuse memory that a paused agent may still read, was unnecessary: servers verify each batch's hash.

Under `ulimit -v`, mapping windows of each pool on demand would let a large budget exceed the agent's limit, but needs
back-pressure when a mapping fails. A fixed part per rank is simpler, and was chosen.

Under real Slurm, 32 ranks with records of 1 MiB reached 1.84 times a budget of 16 MiB: each checked for space and then added
a record. The limit now leaves one record per process free.

## Costs

Idle 32-core machine, medians of three alternating runs; writer CPU includes the agent and the payload's generation.

| Change | Measured on | Before | After |
|---|---|---|---|
| batches are passed, tracked and released by allocation | `keys`, 2,000 ranks in 50 processes, 12 servers | 533 MB/s, 9.0 CPU s/GB | 549 MB/s, 7.8 CPU s/GB; direct connections have 551 and 6.5 |
| a writing process keeps its free pages | `tiles`, 4 ranks, epochs of 1.2 GB, budget of 200 MB | 3.9 CPU s/GB | 2.6 |
| the same | budget of 900 MB | 3.0 CPU s/GB | 2.6 |

The rate of `keys` through the agent was already within 4% of the direct one before the first change, so the 20% that
0.3.0 lost did not reproduce after the flow control was replaced. The hash table of sent extents and the tree of pending batches
had been the largest part of the library thread's profile.

A new page of shared memory costs 0.9 CPU s/GB and its return 0.35, against 0.06 for the copy into it. The first version of the
second change polled every 100 ms, and raised the blocked time by 12 to 15%: a rank that had finished kept pages that a larger
one waited for. With polls of 10 ms, the blocked times were equal within the noise of a busy machine (1.32 s against 1.33, and 0.55
against 0.57); the idle machine was not used again. With a small budget, page faults only fell from 1.9 to 1.1 GB, because
fragmentation still forces pages to be returned.

| Not done | Why |
|---|---|
| `MADV_POPULATE_WRITE` | 0.86 against 0.93 s/GB: the allocation costs, not the trap |
| huge pages | `shmem_enabled` was `never` |
| compressing straight into the batch | It saves one copy of the compressed bytes: about 0.04 of 2.2 CPU s/GB, calculated from the copy rate above. It needs allocations that shrink, and a record header that is written backwards. |
| `vmsplice` | not tried |

The default thread count now reaches 20 instead of 12. That is calculated from 1.5 GB/s per thread and a link of 200 Gbit/s.
