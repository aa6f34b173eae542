# An ensemble on one leader

## Problem

With 100 jobs on 1,200 servers and one server down, 0.8.0 repeated elections and committed nothing, even after a restart. One status
query of 50 idle containers deposed the leader. Its one thread visited every *pair* of container and group, and Raft shares that thread.

## Decision

Raft stays on the leader's thread, and all other work takes bounded steps. A thread for Raft was not built: it needs sockets that move
between event loops and a second simulated processor, and would leave the long steps, behind which clients and heartbeats wait.

| Change | Removes |
|---|---|
| 1. `GroupHistories` keeps a container's histories in one encoded buffer. A snapshot shares it, and is written in slices. | a copy of all pairs per snapshot, and of 30 messages per directive |
| 2. `ReplicaTracker` counts the lagging containers of each member. The space forecast keeps running sums, and periodic checks take turns. | the scans of status, metrics and the planner |
| 3. A token identifies a server's histories, so that directives omit unchanged ones. Reports have a window, and are read in time slices. | the resending after an election; unbounded input |
| 4. `SealQueue` admits a few epochs at a time, oldest first. | a tally and 1,200 reports for every finished job at once |
| 5. `OverloadDetector` lengthens all servers' timeouts while many report late. A slot's timeout grows with the backlog. | the collapse described below |

## Each change's gain

Each column adds to the previous one, and is one run with three coordinators and one server down. Every job commits two checkpoints that
reach 86% of the groups. All nodes shared 32 cores with other builds and tests, at load averages of 20 to 1,200, so even CPU times are inflated.
Changes 3 and 4 were measured together. With 3, 4 and 5 disabled, `ensemble_test.cc` shows their separate effects.

| 400 servers, 50 jobs | 0.8.0 | 1 | 2 | 3 and 4 |
|---|---|---|---|---|
| leader CPU per pair and commit, µs | 46, over two leaders | 44 | 18 | 17 |
| slowest commit, s | 8.2 | 8.6 | 3.4 | 4.8 |
| elections | 1 | 0 | 0 | 0 |
| coordinator's peak memory, MiB | 359 | 309 | 297 | 163 |
| idle leader's CPU | 65% | 63% | 5% | 5% |
| leader CPU during `cluster status`, ms | 215 | 352 | 8 | 6 |
| failover, s | 2.4 | not recorded | 1.4 | 0.8 |
| bytes that the new leader sends, MB | 18 | not recorded | 52 | 3 |

| 1,200 servers, 100 jobs | 1 to 4 | 5 |
|---|---|---|
| commits that returned | 40 of 200 in 150 s | all in 77 s |
| elections | 0 | 0 |
| false suspicions; repair orders; urgent learners | 14,070; 217,400; 272 | 40; 0; 0 |
| coordinator's peak memory, MiB | 1,309 | 549 |

With changes 1 to 5, one of two runs of 100 jobs still had an election, while the leader waited 28 s for a core. Freeing decided epochs one per
iteration, deciding outside the tick, and queuing heartbeats at once then gave two runs without one, of 100 and 200 jobs. The second had a longest
step of 152 ms, an idle load of 10% and a failover of 1.9 s, but also less competing work, so that change's own gain is unknown.

## Wrong guesses

- **Every finished epoch could share one queue.** A model tester put 300 behind one open epoch, and their slots delayed another container by 30 s.
  Only a container's lowest epoch now takes a slot. Its later ones are sealed at once, so the queue does not pace those reports.
- **Bounded steps would end the outage.** They ended the elections, and the cluster still nearly stopped. The servers were short of CPU, so
  dozens were suspected at any moment, and a commit needs two unsuspected copies in every group at once. Each suspicion caused directives to all
  servers, repairs and learners, which kept them late. Slots with a fixed timeout then admitted every job.
- **Copying histories was the main cost.** Change 1 alone saved nothing, because the planner's scan used whatever time was left.
- **A log index could tell what a server lacks.** A restored log uses its indexes again, so the token hashes the state instead.

## What bounds the missed targets

[commit-cost.md](commit-cost.md) has the later changes and figures.

| Target | Measured on 1,200 servers with 100 containers | Bound |
|---|---|---|
| 3 µs per pair and commit | 23 µs | The profile is flat: no function exceeds 6%. Each commit parses one seal report and several container reports from every server, with a message per replica, and logs a certificate per group. Only reports and certificates that carry changes remove that. |
| longest step of 50 ms | 207 ms of CPU time during the ensemble; 63 ms in the failover | Deciding, applying and recording one commit each visit all groups without a pause. One iteration can hold several of them, and up to 50 ms of reports. Followers, which only apply, stayed below 25 ms. |
| failover in 2 s | 3.9 s | The new leader used 2.9 s of CPU, and the servers 28 s on the same cores. It knows no replica's progress or size, so **every server still reports every replica**: 3.6 million entries. It also sends each container's fields other than the histories. |
| idle leader at 10% | 13% | The planner still visits every group ten times a second, and each server exchanges a heartbeat. Neither depends on the containers. |

The replica reports can shrink only once the leader keeps one installed epoch per server and container, with exceptions, and the quota no longer
needs each replica's bytes. Not measured: overload at five times the target on real processes, and ensembles with deferred replication, whose
first joins each visit all groups.
