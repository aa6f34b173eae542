# Servers report on change

**Problem.** With 400 idle servers and no client, the leader's machine received 8,000 packets a second and used more than one
of its two cores: ten reports per server and second, and the acknowledgement of each answer. The frequent reports had two
jobs. The leader detected a silent server by them, and a server detected a silent leader by their answers.

**Design.** An idle server sends one heartbeat a second. Each of the two jobs has a replacement that costs nothing while idle:

- The leader probes a server when a client complains about it, or when a seal waits (`ServerProber`).
- Every coordinator announces a new leader on an idle connection from each server (`LeaderAnnouncer`, `LeaderSearch`).

## What each part gains

Seconds that one fault adds to a checkpoint, median and maximum of seeds 1 to 15, in simulated time:
`epochstore-scale-simulator --processes 60 --servers 12 --rank-bytes 2000 --fault pause --fault-target server`. The fault precedes the writes.

| Variant | Server paused or isolated | Leader killed | Leader paused or isolated | Idle frames a second into the leader, 400 servers |
|---|---|---|---|---|
| ten reports a second, with announcements | 0.59; 0.59 | 0.42; 0.73 | 0.77; 0.81 | 4,153 |
| one a second, no probes for clients or seals, no announcements | 0.81; 1.50 | 1.57; 1.68 | 3.24; 3.39 | |
| the same with announcements, and probes for a seal | 0.80; 1.21 | 0.43; 0.95 | 0.77; 0.81 | |
| **the same with probes for a complaint** | 0.80; 0.81 | 0.43; 0.95 | 0.77; 0.81 | 553 |

The price is 0.2 s for a silent server: the client complains after 0.3 s, and the probe then has the 0.5 s that a late report
always had. A killed server adds 0.04 s in all variants, since its connection closes.

## Alternatives, only reasoned about

- **Probing all servers while an epoch is open** needs no complaint, but costs about 2,600 packets a second for the whole job.
- **A shorter limit for a probe after a complaint** would save the 0.2 s. But the probe travels on the server's inbound link,
  which a checkpoint saturates, and a false suspicion costs a repair or a copy. For the same reason a busy server reports by
  itself twice a second, and an unanswered probe is repeated, so that TCP recovers a loss without its timeout.
- **The new leader connects to the servers.** That needs no idle connections, but a second kind of session start, and a
  server that cannot reach the new leader would not learn that it should let a follower relay.
- **Announcements without the term.** A deposed leader that resumes after a pause would name itself, and all servers would
  leave the real leader.

## What else depended on frequent reports

- The leader paused writer timeouts when no server had reported for 0.2 s, in case it was cut off itself. Three idle servers
  are that silent most of the time, so the leader now probes one of them after 0.1 s.
- A transfer's target waits until its directive is as new as its source's. It now asks for one.
- Changes of the suspected servers, deferred directives and pages of named snapshots went out with the answers to heartbeats.
  The leader's tick now sends them.

## The slowest failovers

With a killed leader, a tenth of the commits took over 0.7 s. The first guess, split votes, was wrong: evenly spaced election
timeouts left that share unchanged. The logs showed one server that registered up to 0.6 s after the others. It had polled the next
leader just before its election, received the announcement first and the refusal second, and then backed off.

| Commit with `--fault kill`, s, 200 seeds | Median | 95th percentile | Maximum |
|---|---|---|---|
| at first | 0.39 | 0.87 | 1.05 |
| evenly spaced election timeouts | 0.34 | 0.84 | 0.91 |
| the refusal is followed by an immediate retry | 0.37 | 0.47 | 0.50 |
| **both** | 0.34 | 0.34 | 0.37 |

With 20,000 processes, agents, 400 servers and `--rank-bytes 1000`, one run each, a checkpoint with a fault at the seal took 0.62 s
(leader killed), 0.84 s (follower paused) and 0.80 s (server paused) in all.

## Real processes

400 idle servers and 5 coordinators on one machine; TCP segments that `ss` counts on a coordinator's sockets, in 10 s:

| | Leader, packets a second | Leader, share of a core | Follower, packets a second |
|---|---|---|---|
| 0.3.0 | 8,322 | 26% | 170 |
| now | 1,077 | 8% | 89 |

On separate machines, 12 servers and 600 processes committed 334 checkpoints of 0.37 s back to back, with one fault every 8 s.
No epoch aborted. Pauses lasted 2.5 s, and a killed leader restarted after 3 s.

| Fault, four times each | Most that one checkpoint took above the median, s |
|---|---|
| server paused | 0.50, 0.41, 0.67, 0.47 |
| leader paused | below 0.25, 0.57, 0.70, 0.67 |
| follower paused | 0.67, 0.62, below 0.25, 0.71 |
| leader killed | below 0.25, 0.25, 0.32, below 0.25 |
