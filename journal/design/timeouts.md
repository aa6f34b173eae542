# Timeouts across leaders and between epochs

**Problem.** Each leader restarted all timeouts, so leader changes every 3 s kept a dead writer's epoch open past an
`epoch_timeout` of 10 s for as long as they lasted. Certification and `rebuild_delay` had the same fault. A rank that died
between two epochs cost `stall_timeout`, 120 s, and `epoch_timeout` aborted a slow checkpoint that blocked nobody.

## Across leaders

| Option | Why not |
|---|---|
| wall-clock start times in the log | skew between coordinators aborts early |
| the log's uptime clock, as for pins | gives an epoch's age, but heartbeats and progress are not logged, so not their ages |
| log every heartbeat | 20,000 commands per second |
| log the elapsed durations (chosen) | |

A fixed interval between records would lose every term shorter than it, so the interval starts at `heartbeat_interval`
and grows with the term. A reset is logged within ten intervals, which bounds how stale an inherited duration can be.
An idle cluster logs nothing, and a process is listed only while it is silent.

A new leader must not abort a live writer that is still looking for it. A grace period without aborts would again be
renewed without end, so each timeout is instead longer by a fixed amount early in a term.

## Between epochs

The state machine remembers the process of each rank of recent runs. The leader's memory would have been simpler, but is
lost with any election in the 15 minutes between two checkpoints. Two false aborts had to be prevented:

- An idle client sent a heartbeat every 10 s, which can exceed `writer_timeout`. A client that has joined an epoch now keeps
  five heartbeats per `writer_timeout`: one per 6 s by default.
- A job that is launched again with the same `run_id` would be blamed for its earlier processes. An epoch therefore has no such
  leases while most of its joined ranks have new clients.

Release 0.9.0 inferred a relaunch from any rank's new process, which [hid the other ranks](../bugs/coordinators/restarted-rank-disables-writer-timeout.md).
We first deleted that inference, since the manual asks for a new `run_id` per launch. **That was wrong:** within one launch, ranks may
[connect anew for each epoch](../bugs/coordinators/new-clients-abort-epochs.md). The majority rule does not apply to a client that is
[still connected](../bugs/coordinators/restarted-majority-hides-paused-rank.md), and leaves [one case](../bugs/coordinators/restarted-majority-hides-killed-rank.md) to `stall_timeout`.

The limits on the records apply per container. Evicting from the largest container would bound the total, but another
container could then still cost a job its records. Runs without a takeover can now take about 6 MB of the snapshot per container.

## One table, one clock, one connection class

Five classes replaced a silent connection, each by its own rule, six counted timer expirations to leave out their own pauses, and
multiples of `suspect_timeout` stood in 27 files. `PeerConnection`, `ActiveClock` and `Timeouts` replace them.

- **One rule, but not one value.** A Raft link holds no state and is replaced after one `suspect_timeout`. A writer's connection
  holds frames that would be sent again, and keeps its 20.
- **An adaptive timeout per connection was not enough.** A client that moved to another gateway started again from the shortest
  timeout, and the launch at 40 times the processor cost exceeded 30 s. It now takes its timeout along: 20.3 to 20.5 s for three
  seeds, against 19.9 to 23.1 s before the change.
- **The active run's timeout now pauses** while the leader hears no server, as the leases' did, since both use one `ContactTable`.
- `AgentConnection` still counts unanswered pings, because its interval changes with the shortest lease.
