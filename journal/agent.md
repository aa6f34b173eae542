# One agent per client host

With one process per rank, each server has 20,000 connections that carry small frames.

## The cut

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
