# Consensus library

## Problem

Commits, aborts, pins and membership changes need one replicated log. It must run inside the
deterministic simulator, and it must survive a voter that restarts on an old or empty disk, which
Raft itself does not.

## Options

| Option | Result |
|---|---|
| libraft 0.22.1 (cowsql) through `raft_step()` | chosen: no I/O, deterministic, maintained, packaged by Debian |
| Debian 12's libraft 0.15 | five upstream safety fixes postdate it, among them Raft's Figure 8 |
| etcd 3.4 as a separate service | in a three-node experiment, a voter restarted on an old disk lost an acknowledged write; cannot run in the simulator |
| our own Raft | only reasoned about: a maintained library exists |

## Recovery rule

This was the first rule; [coordinator-recovery.md](coordinator-recovery.md) describes its successor.

A throwaway prototype compared rules for a restarted voter before the product was written.

| Rule | Seeds | Failures |
|---|---|---|
| ask all other voters, enter a new term, refuse votes for shorter logs (3 / 5 voters) | 24,000 / 18,000 | 0 |
| none (3 / 5 voters) | 2,000 each | 806 / 237 lost a commit or elected two leaders |
| grant no vote at all until caught up | 1,000 | 966 stalled after a power loss |
| ask three of four other voters, scripted schedule | 200 | 197 lost a commit |

`RecoveryWaitsForALeaderThatCountsALostAcknowledgement` is that scripted schedule for the product.

## Workarounds in `raft_core.cc`

| Behaviour of the library | Workaround |
|---|---|
| The answer to a stale AppendEntries has an uninitialized `last_log_index`; this lost a commit in the prototype | send zeros |
| AppendEntries that starts before the snapshot corrupts a compacted follower | trim the request |
| A reordered rejection breaks `match < next` | drop it, or raise its last index |
| A pre-vote rejection echoes the candidate's term, which stalls recovery | send the higher term |
| A follower refuses candidates until its own randomized timeout fires | set `disrupt_leader` after the base timeout |
| The commit index can decrease | apply monotonically |
| A new leader's first entry is conditional | always submit an empty one |
| A follower whose timeout fires during a log write waits for another whole timeout | withhold the timeout until the write ends |

## Measurements

`consensus_test` ran 80,000 seeds without a failure: 1, 3 and 5 voters, loss, duplication, delays of
five election timeouts, one-way partitions, pauses, clock jumps, crashes, power loss with torn
writes, failed syncs, and old, empty and bit-flipped logs.

```
EPOCHSTORE_TEST_SEED_COUNT=80000 build/release/bin/consensus_test --gtest_filter='*RandomFaults'
```

Longest gap between commits under continuous load, in simulated time, with `election_timeout`
300 ms and up to 0.5 ms per message and disk operation:

| Fault | Voters | Seeds | Median | p99 | Max |
|---|---|---|---|---|---|
| leader crash | 3 | 200 | 453 ms | 947 ms | 1,025 ms |
| leader crash | 5 | 200 | 404 ms | 574 ms | 876 ms |
| follower restart, first version | 3 | 20 | 466 ms | | 525 ms |
| follower restart, first version | 5 | 20 | 368 ms | | 519 ms |
| follower restart | 3 | 200 | 4 ms | 7 ms | 8 ms |
| follower restart | 5 | 200 | 4 ms | 8 ms | 10 ms |

A restarted voter's new term deposes the leader, which was meant to campaign again at once. Under
load it did not: it still had a log write in flight, and the library answered the timeout by drawing
a new one. The last workaround above accounts for the whole gain.

## Election timeout under overload

With 400 servers on a host at load average 200, the coordinators waited on the run queue for longer than the 300 ms
timeout: over 60 elections in two minutes with no fault, each of which made every server and client reconnect. The
timeout now doubles when a heartbeat of an unchanged term arrives late, which proves that its sender had only stalled.
In simulation, 600 leader stalls of 0.1 to 1 s caused 390 elections before and 27 after, 10 initial ones included
(`RepeatedStallsCauseFewElections`); on the overloaded host, 4 in three minutes at load average 280. The cost is a slower failover, of up to
8 times, within about 30 s of such a stall. Backing off after every short leadership was only reasoned about: each
restart causes an election, so it would slow the failover after a rolling restart.
