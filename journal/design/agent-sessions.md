# Coordinator sessions through the agent

With one session per process, 20,000 processes took 11 to 13 s to launch on 400 servers, and each coordinator received 12,000 to
20,000 packets a second. Most were heartbeats and pings of processes that waited for one decision.

## The protocol

| Option | Verdict |
|---|---|
| the agent is a second gateway, with `RelayRequests` | not built: that link asserts principals, which only coordinators may, and its per-connection state is not needed |
| the agent is an ordinary client, whose request ids multiplex | chosen: the gateway, its queue and the search for one are reused unchanged |
| a rank proves its liveness with a counter in shared memory | not built: the agent would need each rank's epochs and progress too |
| a rank sends its ordinary heartbeat to the agent, which merges them | chosen: the agent cannot renew a lease that no rank asked for |
| the agent merges joins | not built: it changes the log's format, and 20,000 joins take 0.12 s of simulated leader CPU |

## Fencing a resumed agent

| Option | Verdict |
|---|---|
| rely on the log's memory of 8,192 released pins and 4,096 tokens | too short: one restart releases 20,000 pins |
| the agent drops its queue after a stall, as a gateway does | misses a request that has already left the agent |
| the leader remembers each client's attachment | lost at an election, while gateways repeat the request |
| the state machine remembers it | chosen |

The simulator found a bug in its first 300 seeds. The route was part of the bytes that identify a retry, so a request that was
repeated directly was applied twice: deleting a snapshot failed with `not_found`. The first test of the fence passed without the
fence, because of those 8,192 pins.

A lease under four `suspect_timeout`s would need an agent to be abandoned sooner than any other peer, so such a process keeps
its own session.

## Each change

Scale simulator, 20,000 processes on 100 hosts, 400 servers, assumed processor costs, one seed.

| | Direct | Through agents |
|---|---|---|
| launch | 1.41 s | 0.18 s |
| frames a second into the leader, with an open epoch; 553 without a client | 17,930 | 748 |
| commit of all ranks at once, without data | 215 ms | 48 ms |
| the same with 10 fields and 200 bytes per rank, their delivery included | 406 ms | 243 ms |

The first version held only heartbeats. With real processes it logged an entry for every three commands, because ranks finish one by
one over the whole checkpoint. The scenario had hidden that by committing all ranks at once. With `--commit-spread-ms 20000`:

| | Log entries | Frames into the leader | From the last commit call to the decision |
|---|---|---|---|
| direct | 17,327 | 469,000 | about 100 ms |
| agents | 18,277 | 134,000 | about 44 ms |
| agents that hold claims and finishes until the host's last | 467 | 33,000 | about 40 ms |

Those simulated hosts started at the same instant, so their bursts shared log entries. Real ones did not, and each entry costs the leader
four packets per follower. `--launch-spread-ms 1000` reproduces that:

| Bursts of 100 hosts, ranks finishing over 20 s | Log entries | Frames a second into the leader |
|---|---|---|
| 500 ms after the host's previous one | 3,993 | 2,350 |
| **at multiples of 500 ms of the wall clock** | 285 | 1,290 |

Skewed clocks only lose that gain. Holding such commands at the leader would need no clock, but a flag on the wire and a second
timer; it was not built. Holding them longer in the agent does not work, since every heartbeat burst takes them along.

Before the first commit, the benchmark's 300 readers asked for a snapshot twice a second, which explains the first checkpoint's 5,000
packets a second below. They now ask as often as afterwards. That changes the workload, not the product: a program waits with
`wait_for_epoch`.

A killed, paused or isolated leader, or a paused follower, lengthened the commit by 0.54 to 0.64 s. A killed follower or agent cost
under 10 ms, and a paused agent 5.6 s, which is `lag_timeout`.

## Real processes

One run of 20,000 processes on 100 hosts and 400 server machines launched in 2.9 s. Its commits took 252 ms, 303 ms and 4.5 s; in the
last, certification took 4.3 s. The leader received 2,100 to 3,900 packets a second during the second and third checkpoint, with
peaks of 5,700 at the joins, and about 5,000 during the first. A follower received about 550.

Certification explains only 60 ms of the first two commits. On one machine, 200 processes on four cores need 20 ms longer than five
processes to learn a decision, so the agent's fan-out is at most a small part of the rest. It was not measured on those hosts.
