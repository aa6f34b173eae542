# A control plane that queues instead of collapsing

On separate machines, 18,000 processes never connected: leadership changed about 25 times in 150 s. Once the simulator had
link rates, bounded queues and processor costs, it showed the same. 6,000 processes launched in 6.3 s and broke 111 server
sessions. Of 20,000, only 8,732 launched in 30 s, through 5 elections and 244,000 reconnections.

All figures below are single runs of `epochstore-scale-simulator`, by default with 20,000 processes, 400 servers and ranks
that write nothing. Its costs are assumed: 27 µs for a request and its response. Real coordinators on a saturated machine
used about 40 µs per received frame, handshakes included.

## What each part gains

| Final code, but without | Launch, s | Commit, s | Reconnections |
|---|---|---|---|
| (nothing left out) | 1.8 | 0.26 | |
| relaying: all clients on the leader | 7.0 | 0.82 | 42,805, redirects included |
| the packed map | 4.1 | 0.26 | 639 |
| the window for large responses | 2.8 | 0.31 | 562 |
| lower priority for clients' input | 2.0 | 0.29 | 477 |

None of these had an election. With queues of 100 kB instead of 2 MB, the launch takes 3.0 s and the commit 0.81 s; a
window of 128 KiB instead of 512 gave 3.6 and 0.62 s.

## Decisions

- **Gateways keep requests across an election** instead of closing their sessions, which would cost 20,000 handshakes just
  when the new leader needs the time. A killed leader adds 0.57 s to a commit.
- **The leader's own clients use a gateway too,** over an in-process connection, so there is one path with one backpressure.
- **Followers answer nothing.** The link instead remembers the last large message, so the map crosses it once.
- **There is no "busy, retry later" response.** A queued request needs no retry, and is served the moment that there is room.
- **The map stays packed in clients.** Parsed, it made 20,000 simulated clients need more than 20 GB.
- **`HandoverPolicy` is gone.** It took the redirects of an overloaded cluster as proof of a partition. Relaying handles real
  partitions without an election, including those that cut off only some writers, which it could not.
- **Servers connect directly,** or a follower's failure would make a fifth of them suspected.

## What failed

The first version launched 20,000 processes in 2.5 s, but only 5,867 of 40,000 in 30 s. Pings were the first suspect,
wrongly: there were only 9,000 a second. Clients that heard nothing for 600 ms opened a probe connection, then got their
answer and closed it. Those handshakes took most of the core, which kept the pings waiting. The map's confirmations
waited in the same queue and timed out. False alarms now raise the timeout, probes back off, and confirmations have priority.
The adaptive timeout alone shortens the scaled-down launch from 8.4 to 6.7 s, and its commit from 2.9 to 1.2 s.

8,000 real processes on a machine that other work had saturated showed a second loop: without a leader, gateways refused
370,000 sessions in two minutes, and each client reconnected. Clients now wait on an open connection. Two repetitions on that
machine, with the clients at the lowest priority, had 3 and 0 elections, and finished no checkpoint in 40 and 25 s. They show
nothing about separate machines.

Halving a coordinator's ping rate frees about a quarter of its core, but delays detection. With it and the changes above, a
paused coordinator adds 1.2 s to a commit of 20,000 processes, against 0.8 s before.

The scaled-down test first used coordinators that were 40 times slower, and had an election. The model still accepted 64
connections per iteration although each stood for 40, and now scales that limit. The election is gone, but that load, equal to
80,000 processes, launches only 98% of them in 30 s. With a longer limit the launch ends after 39.7 s, still without an
election. The test was weakened to a factor of 20, which was wrong; it has 40 again.

## The launch at four times the design load

The options are `--processes 2000 --servers 12 --groups 4000 --cost-factor 40`. On later code, seed 1 launched in 30.6 s with
all five coordinators saturated, which is 153 s of processor time. The times below are counts multiplied by the model's costs.

| Work | Count | Per process | Processor time, s |
|---|---|---|---|
| connection attempts, nearly all for probes | 18,000 | 9 | 72 |
| pings | 33,700 | 17 | 22 to 37, depending on shared system calls |
| heartbeats, at the gateway | 21,200 | 11 | 23 |
| the launch's four requests, at the gateway | 9,700 | 5 | 11 |

So the loop of probes and handshakes still existed. Handshakes stretched a coordinator's pass over its clients to about 2.4 s,
the upper limit of the probe timeout, and each pass caused new probes. Only 1,800 of 15,800 probes were ever read.

| Option | Launch, s, seeds 1 to 8 | Commit, s |
|---|---|---|
| unchanged | 29.9 to 39.5 | 2.8 to 5.8 |
| **standby: the first probe connection stays open while the timeout is raised** | 19.9 to 23.6 | 2.5 to 4.4 |
| heartbeat period counted from the response | 28.3 to 33.7 | 2.7 to 3.7 |
| the same with the standby | 19.1 to 22.7 | 2.2 to 3.7 |
| a false alarm quadruples the timeout | 26.3 to 31.1 | 2.6 to 4.5 |
| the same with the standby | 21.5 to 24.0 | 2.3 to 3.5 |
| upper limit of 4.8 s | 19.5 to 20.3 | 3.2 to 3.7 |
| the same with the standby | 18.4 to 21.2 | 5.8 to 7.6 |

The higher limit (`kMaxProbeTimeoutFactor` = 8) is faster here. But it doubles the failover from a paused gateway after an
overload, to the whole period for which the leader allows for an interrupted relay. The standby changes no timeout, and costs
one more connection per client until the timeout has recovered. It reduces seed 1 to 10,400 connection attempts, and the launch
at a factor of 20 from 6.4 to 5.8 s.

A livelock remained. A gateway answered a probe in 30 ms, and then queued the repeated call for longer than the timeout. The
client moved every 0.7 s, and never heard the late answer that raises the timeout. The launch took 33 or 37 s in one of 26 seeds,
both before and after a change of the delivery window, which was the first, wrong guess. A silence right after an answered probe
now counts as a false alarm, and 28 seeds take 13 to 24 s.

Waste remains: most connection attempts are made in the first 10 s, and every heartbeat that waits for 100 ms adds a ping. At a
factor of 60, only about 1,370 of 2,000 processes launch in 120 s, without an election: unchanged, with the standby, and with
the higher limit. The cause was not investigated.

## Limits

With 40,000 processes and 1,200 servers, the launch takes 9.1 s and the commit 0.65 s, without an election. The busiest coordinator sends 880 MB, mostly maps, which is
7 s of its link. A relayed request can arrive after its client has repeated it elsewhere, as a delayed frame always could; a
gateway therefore drops what it received during a stall of more than four `suspect_timeout`s.
