# The ten scale targets

All nodes ran on one machine with 32 cores, with default settings, three coordinators and their data in memory. *Quiet* runs had the machine to themselves.
*Loaded* ones shared it with builds and tests, at load averages of 60 to 1,200, which inflate even CPU times. A figure is from one run unless it is a range.
`ensemble` is `epochstore-bench ensemble --epochs 1`, in which one server is down.

| # | Measure | Target | Measured | Commit | Verdict, and what bounds a miss |
|---|---|---|---|---|---|
| 1 | jobs that checkpoint at once on 1,200 servers | 200, no election | 200 in 44 s, no election | 1d46ce80, quiet | Met. The leader took 9.5 µs per group, its longest step 102 ms, and the failover 1.8 s. An earlier run hit its limit of 140 s for all phases; this one took 137 s in all. |
| 2 | leader CPU per group and commit | 3 µs | 5.9 on 400 servers, 12 on 1,200. With 8+2: 24 on 1,200, and 41 to 53 on 3,200. | ac62ce2b, quiet | **Missed.** A full commit sends each server about two frames, and [sending them](#where-the-leaders-time-goes) alone exceeds the target. Tried: changes 1 and 6 below, and [commit-cost](../design/commit-cost.md). Going lower needs several leaders, or a tree of relays. |
| 3 | the leader's longest step, in CPU time | 50 ms | 19 on 400 servers, and 27 while an eighth of them is rebuilt (loaded). 58 and 84 on 1,200. On 3,200, 82 to 179, and once 698. | ac62ce2b, quiet | **Met on 400 servers, missed above.** The metric includes the cluster's creation, which had the longest steps of the loaded profiles: formatting (158 ms on 3,200 servers), and sending the first maps. Their later steps took up to 38 ms on 1,200 servers, and about 60 on 3,200, or 126 in the failover, mostly in `sendmsg`. The quiet runs were not profiled. Tried: changes 2 to 5, and a limit that was removed again. |
| 4 | commit of 8 bytes on 3,200 servers, against 400 | 1.5 times | 1.25 times: 4.5 and 3.6 ms | 3f1df572, loaded | Met. |
| 5 | failover with 100 containers on 1,200 servers | 2 s | 1.4 s, also with 8+2 | ac62ce2b, quiet | Met. On 3,200 servers with 20 containers it takes 2.1 to 3.0 s. |
| 6 | idle leader with a server down and 100 containers | 10% | 4.7% on 400 servers; 8.6% on 1,200, or 9.5% with 8+2 | ac62ce2b, quiet | Met. It is 19 to 23% on 3,200 servers, since each server's heartbeat costs about 65 µs, mostly in the kernel. |
| 7 | 100,000 ranks on 3,200 servers and 32,000 groups: commit; an idle server's memory | 1 s; 8 MiB | 0.67, 0.71 and 1.29 s; 6.5 MiB anonymous | ac62ce2b, quiet; 3f1df572 | Met by the median. At least one commit had two copies. On the loaded machine they took 3.3 to 5.5 s. |
| 8 | server memory with 56,000 segments | 1.1 times the budget | 0.83 times: 426 MiB while writing, 386 in the analysis, 409 while reading old rows | 4ab146de, loaded | Met. The median commit rose to 78 ms, since each view still visits every segment. |
| 9 | checkpoint of 100,000 arrays, against 60,000 | 2 times | 1.8 and 2.0 times: 1.73 and 2.02 s, against 0.98 and 1.02 | 91a3c818, loaded | Met, without a margin. The arrays alone account for 1.67. |
| 10 | a small job's checkpoint beside a large one | 2 times its time alone | 1.5 to 1.7 times in nine of ten epochs with real TCP, and 2.1 in one | f6dc5026 | Met, except in that epoch; see [fair-shares](../design/fair-shares.md). |

Rows 4 and 10, and the idle memory, were not measured again. ac62ce2b had the [removed limit](#what-failed), as did the other commits of this page from 26777c48 on. The ranges on 3,200 servers include three runs without it.

## Further runs

| Run | Result |
|---|---|
| 1,000 jobs at once on 1,200 servers, each writing a tenth of the groups; loaded, with about seven cores for the servers | All committed within 402 s, and none aborted. There was **one election**, after 340 s. The next small commit took 7 ms, and 50 containers read back correctly. The longest step took 473 ms; change 5 came later, and this run was not repeated. Full checkpoints were not tried, for lack of memory and time. |
| 100 jobs on 400 servers, of which 50 are lost; `rebuild_delay` of 10 s; 91a3c818, loaded | All committed and read back, without an election. All copies were restored after 52 s. |
| 20 jobs with 8+2 on 3,200 servers, quiet | All committed in 13 to 21 s. **One of three runs had an election** without the removed limit. In the three elections whose logs were kept, the leader stepped down by itself, 4 to 6 s after the jobs began. The probable cause: `epoll_wait` returns 1,024 of 3,200 ready connections at a time, so a follower's answer waits several steps. That delay is [since removed](../bugs/coordinators/reports-delay-raft-messages.md). |
| 6,000 simulated client hosts with agents, 400 servers, 64 bytes per rank | The launch took 0.44 s, a commit 0.14 s, and one with a killed leader 0.54 s. 24,000 processes with 1,000 bytes each did not finish within the 16 GB and 200 s that they were given. |

## Where the leader's time goes

`perf` on the leader of `ensemble --servers 1200 --jobs 40 --codes 8+2`, during the commits, before the changes below:

| Part | Share |
|---|---|
| `sendmsg`, about 30 µs each; over loopback it includes the receiver's TCP input and its wake-up | 42% |
| `readv` and `epoll_wait` | 9% |
| encoding directives | 11% |
| tallying seal reports | 10% |
| parsing reports, and their other handlers | 11% |
| applying entries; ticks | 3%; 3% |

A server has 30 replicas of a layout, which are ten groups' worth with three copies, and three with 8+2. So the target allows 30 or 9 µs per server and commit.

## Changes

| # | Change | Its gain |
|---|---|---|
| 1 | A seal report that confirms the candidate of a stable group is counted in constant time. | The tally's share fell from 8% of the profile on 1,200 servers to 1.5% on 3,200; those runs differ too much for a ratio. |
| 2 | A layout is placed in steps of 2,048 replicas. | On 3,200 servers, one step of 30 to 57 ms becomes 47, of which the last also balances. Applying, comparing and packing the map take 14 to 19 ms together, outside a cluster. |
| 3 | An epoch's repairs count towards the limit of a step. | In the rebuild, certification took up to 112 ms of one step, and now 18. |
| 4 | The planner computes a member's lag only where the plan depends on it. | Its share of the rebuild fell from 18% to 5%. The second run had less competing load. |
| 5 | Ticks update the space forecast in turns. | With 1,000 jobs on 400 servers, one `cluster status` spent 96 ms on it. Not measured afterwards. |
| 6 | Failure domains are numbered with a hash table, and the map is packed by bytes. | The numbering was 3.6% of an idle leader on 3,200 servers. Not measured afterwards. |
| 7 | A follower that cannot relay a registration refuses it, and keeps the connection. | In a slow election it had disconnected every server, and then spent 2.6 s of CPU on the handshakes of 3,200. Its own share of row 5 is unknown. |
| 8 | `cluster status` connects to 64 nodes per loop iteration, each with its own timeout. | 3,200 handshakes take it 2 s of CPU, which was the timeout of all together. On the loaded machine, such a cluster did not count as started within 400 s, and now did within 40. |

## What failed

- **At most 256 bulk events per slice.** A slice's responses count as other work and lengthen the next slice, so a limit seemed to bound the steps. In alternating quiet runs
  on 3,200 servers, the longest step took 151 to 698 ms with it, and 82 to 179 without. The fastest commit took 1.5 to 4.2 s instead of 0.5, and three of four runs had an election. It was removed in 0a80814b.
- **Reusing the nodes of the placement's sets.** It took 60 ms instead of 57.
- **Handshakes as bulk events** was written, and dropped without a measurement: new connections take the first turn, so a launch would starve the servers' reports.

## Still open

- `cluster status` takes about 40 ms of the leader during a rebuild under 100 jobs.
