# What a launch and a commit cost the leader

## The commit on a real leader

Temporary log lines recorded the leader thread's processor time at each step of a commit, with 400 local servers and 20,000 ranks
in 100 processes: `epochstore-bench checkpoint --servers 400 --coordinators 5 --writers 20000 --writer-processes 100
--epoch-bytes 30000000 --readers 0`. Other work loaded the machine, so wall times mean little. Each column is one commit.

| Step, ms of processor time | All directives at once | 16 per loop iteration | **16 only after a decision** |
|---|---|---|---|
| from the last finish, through 400 seal orders and reports, to the decision's proposal | 31 | 57 | 44 |
| from there until the leader's own gateway sends the decision | 52 | 22 | 22 |

The second step waited for 400 directives that announce the commit to the servers, which no writer needs. Spreading every burst
of directives fixed that, but the seal became slower: each iteration then polled and read a few reports, and the last
server got its order later. The first and third columns run the same code in the first step, so 31 to 44 is the noise.

The same command with nine epochs on an idle machine with 32 cores, three alternating runs each, medians of each run:

| | Commit, ms | Checkpoint, ms | Leader's processor time in 8 s, ms | Whole machine's, s |
|---|---|---|---|---|
| all directives at once | 202, 210, 238 | 655, 602, 665 | 1,751, 1,675, 1,708 | 185, 150, 164 |
| 16 per iteration after a decision | 175, 195, 178 | 673, 692, 682 | 1,777, 1,590, 1,610 | 179, 196, 190 |

The commit gains 32 ms, but these checkpoints were not shorter, and the machine worked more. The cause was not found; all 400 servers
share that machine's cores and disk. The leader's profile is flat: 37% kernel, about 13% memory allocation, and no function of the
project above 2%.

## With agents, in the simulator

`epochstore-scale-simulator`, 20,000 processes and 400 servers, one run each. Its processor costs are assumed.

| | Seconds | Log entries | Frames into the leader | Header bytes into the leader | Leader's processor, s |
|---|---|---|---|---|---|
| launch, direct sessions | 1.41 | 173 | 37,907 | 5.4 MB | 1.39 |
| launch with `--agents` | 0.16 | 35 | 4,343 | 2.9 MB | 0.11 |
| commit of ranks that wrote nothing, direct sessions | 0.22 | 14 | 5,551 | 0.9 MB | 0.21 |
| commit with `--agents --rank-bytes 2000 --fields 100`, including its writes | 0.24 | 20 | 4,953 | 2.7 MB | 0.11 |

**Launch.** A process makes three round trips in sequence: the map, its container and the join. Each waits for one log entry.
The agent shares the first two, so the floor is 20,000 logged joins. `perf` on the simulator with direct sessions put the real code
at about 5 µs per relayed request on the leader, and at 0.3 s per coordinator for applying all joins and finishes. The joins thus
need about 0.3 s of the leader, which is far below the time in which 200 processes start on a host with four cores.

**Commit.** After the last acknowledgement come the finish, the seal order, the flush, the seal report, one log entry and the
decision. The finish is logged in parallel with the seal. The leader's floor is one send and one receive per server, which took about
30 µs each, so 25 ms for 400 servers.

## 20,000 distinct processes

On 400 machines with 20,000 processes, the launch took 2.9 s without an election, and two commits took 252 and 303 ms, of which
certification was 69 and 60 ms. The profiles above had missed a cost, because their 100 processes have few records. The same log
lines in the scale simulator (`--agents --rank-bytes 1000`) showed it. They measure real processor time, but on a heap of 10 GB,
so a real coordinator is probably faster. One run each:

| Change | Processor time, ms | Before | After |
|---|---|---|---|
| a decided epoch's records and reports are freed later (`DeferredDeleter`), with the arena | the leader, from the commit entry until the decision can leave | 142 | 12 |
| the same | a follower, whose gateway waits meanwhile | 56 to 79 | 10 to 13 |
| entries are parsed into an arena | one coordinator, for all entries of the run | 336 | 239 |
| a join or a finish no longer makes the next tick visit every lease | the leader's lease checks in the run | 122 | 40 |

The leader received 1,079 packets a second while idle, and 2,000 to 3,100 during the second and third epoch. It received about 5,000
during the first, in which 300 readers found no commit and so acquired and released a pin twice a second. Delaying log entries to
batch those requests was only reasoned about: it would slow every sequence of small commits, and leave the gateways' packets. During
the restart, readers' complaints about busy servers caused up to 6,000 packets a second, and five servers were suspected. A reader
has other replicas, so now only writers complain.

## What direct sessions still need

| Without | 20,000 direct sessions: launch, s | their commit with a paused follower, s | Launch at `--cost-factor 40`, s |
|---|---|---|---|
| (nothing left out) | 1.41 | 2.08 | 18.6 |
| the standby connection | 1.41 | 2.08 | 25.3 |
| the backoff of probes | 1.41 | 2.08 | over 60 |
| the coordinators' ping pacing | 1.69 | 1.09 | 18.6 |

No run had an election. All three stay. The first two cost nothing until a coordinator is overloaded, and are needed then. Pacing costs
direct sessions a second of failover, but real coordinators with two cores were saturated by 10,000 pings a second
([flow control](../design/flow-control.md)), and 4,000 unpaced sessions send twice as many. The 20 agents of a gateway are never paced.
