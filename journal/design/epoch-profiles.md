# Epoch profiles

## Problem

After its decision, an epoch kept only two timestamps and a reason, so nobody could tell why last night's checkpoint had
been slow. The answer had to survive a leader change, stay bounded, and add no message to a commit of 20,000 ranks.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| keep profiles in the leader's memory | lost at an election, which is itself a cause of slow checkpoints |
| log a profile after each decision | one more entry per epoch, and none if the leader fails in between |
| put the profile in `EpochInfo` | 640 bytes more in the decision that every writer receives |
| clients report their slowest server | direct evidence, but it has to pass through the agent's transport, and an aborted epoch has few finishes |
| the state machine derives ranks, hosts and phases from the logged joins and finishes; the leader attaches the servers to the deciding command | chosen |

## Cost

Scale simulator, 20,000 processes and 400 servers, seeds 1 to 3. "Without" omits the finishes' `WriteCost` and the leader's
observation. The simulator models the leader's CPU time from frames and bytes, so the second table measures the code.

| Commit | Without | With |
|---|---|---|
| direct sessions | 212-218 ms, 5,466-5,729 frames, 0.90 MB | 214-219 ms, 5,459-5,731 frames, 0.96 MB |
| through agents | 36-38 ms, 501-524 frames, 0.79 MB | 39 ms, 503-528 frames, 0.85 MB |

The simulated ranks write little. A rank that writes 3 GB adds 19 bytes to its finish instead of 3.

Thread CPU time to apply 20,000 finishes and the commit, with and without a timeline. The machine was loaded, so these are
ranges over three or four runs. The first version has the median of 9 epochs, and the second the third lowest of 25.

| Ranks per host | First version: without, with | Without allocations: without, with |
|---|---|---|
| 128 | 33-80 ms, 58-71 ms | 27-37 ms, 31-37 ms |
| 1 | 35-71 ms, 82-140 ms | 28-36 ms, 40-50 ms |

The first version built a message and searched the host's name for each finish. Now each process holds its host's index.

## Wrong guesses

- **The slow rank finishes last.** With `put-files`, a rank that started 2 s late finished before the others, because all
  wait for the last join. Any barrier after `open_epoch` has that effect, so the profile also names the last rank to join.
- **A server's last seal report marks the end of its seal.** A report that is only repeated made all servers look equally
  late. Only a report with more batches, more complete replicas or a new base now counts.
- **Backlog identifies a slow server.** It does in the first checkpoint with a quarter-rate link: 5.5 s against 2.5 s. Once
  writers skip that server, the margin is 3.20 s against 3.13 s, and its received bytes are the clearer sign: 9 MB against 39 MB.
  A slow writer host gives all servers a long backlog.
- **`increase()` of a counter suffices for the abort alert.** It misses an abort before the container's first scrape, and the
  coordinators' own counters appear only with their first increment. The alert uses the age of the last abort, from the log.
- **Rename the gauges that `promtool` refuses.** Existing scripts read them. They keep their names, and are exported as untyped.
