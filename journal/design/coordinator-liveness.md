# Three ways in which the coordinators stalled

All three were known from reading the code. None gave a wrong answer.

## A leader that reaches only its peers

[Relaying](control-plane.md) has since replaced the handover of this section.

Raft is content with a quorum, so such a leader stayed, and followers redirected every server and client to it.

| Option (the first two only reasoned about) | Why not |
|---|---|
| Resign after hearing no server, with backoff | It cannot tell a cut from an outage, so elections repeat during every power failure, and the successor may be cut off too. |
| Followers ping the servers | Connections from every coordinator to every server, for a rare fault. |
| **Followers report the registrations that they redirect** | Chosen. The traffic exists already, and only live servers cause it. |

The leader hands over only to a follower that reaches more of its silent servers than it hears itself, so each handover
gains servers. Two guards came from reasoning about restarts: a redirect counts only after `suspect_timeout`, in which a
starting server registers, and only if it came after the silence began.

libraft's `RAFT_TRANSFER` refuses commands while it lasts, which the proposer cannot handle. The leader therefore sends
the library's timeout-now message itself and repeats it with each report. The library keeps a candidate's permission to
depose a leader across later elections, so `RaftCore` clears it after the first.

The change exposed a test that did not test its name: `CongestedLinksEndNoSession` never unblocked its links, and passed
because no server could register again.

## A snapshot above the frame limit

Snapshots above 4 MiB are now pulled in parts. Reading libraft 0.22.1 showed two things that shaped this:

- A follower rejects heartbeats until it has the snapshot, and each rejection makes the library send it again. A pushed
  transfer would restart about ten times a second. The repeated message is now an empty offer, which also drives retries.
- An append carries up to 32 entries, so five large ones exceeded the frame limit too. Appends now stop at 4 MiB.

The leader keeps no state per transfer. It delays compaction while parts are being requested, since a transfer that is
slower than the compaction interval would otherwise never end.

## Batches on an unreachable server

They were awaited until `epoch_timeout` (10 min), and later epochs waited behind them. This takes two failures.

`rebuild_delay` was the obvious bound, and was rejected: it is tuned for the cost of copying, operators set it to seconds,
and it would then abort an epoch over a short partition. `stall_timeout` (2 min) already means "this epoch makes no
progress", and belongs to the container, whose owner knows what a lost epoch costs. The bound does not apply while most
servers or a whole group are down, since no later epoch could commit either.

The same check covers a server that stalls after its report, which `node remove` previously did not resolve.
