# What background traffic may take

## Problem

On 400 machines, a checkpoint beside a rack's rebuild or return took 24 to 47 s instead of 17, and its commit 5 to 30 s. The one rule, a share of 1 in 10 on each
inbound link, [did not hold](../bugs/replication/background-traffic-slows-checkpoints.md), and did not cover what a server sends. A machine that is short of CPU pays for both directions.

## Decision

A server has one share for all background bytes, received or sent: 1 in 10 while writers wait for it, or 1 in 46 if the leader has judged it slow. The inbound scheduler already knows
whether writers wait, for whatever reason, so a background reply simply takes a turn there. The leader states the slow servers, and peers choose other sources.

A part can now wait long at its source, so a timeout would only discard work. The source states that it is preparing the part, unless its own disk is late.

| Option | Why not |
|---|---|
| a separate token bucket, filled by the writes | It needs its own test for "writers wait", and starves the rebuild beside a light load. |
| the leader announces checkpoints, and targets pause | The tail of a checkpoint leaves most links idle, and one busy server would stop every rebuild. |
| each response names a delay before the next request | The delays outlast the checkpoint, or else their limit sets a rate that is too high for a slow server. |
| no share at all for a slow server | Under epochs without a pause, no rebuild that needs its fragments would end. |

These were reasoned about, and not built.

## Each change

Simulated, one run each (`background_traffic_test.cc`). Each row's case depends mainly on its own change; the changes were not undone one at a time.

| Change | Case | Before | After |
|---|---|---|---|
| parts travel in pieces | rebuild of records of 1 MB; slowdown | 1.61 | 1.05 |
| parts take turns on the outbound link | 8+2, two of 24 servers drain | 1.36 | 1.12 |
| sent bytes count; slow servers have a fifth of the share | 8+2 rebuild beside a server with half the CPU | 1.61 | 1.11 |
| only a small catch-up is urgent | a server returns before the commit; three copies and 8+2 | 1.54, 1.80 | 1.01, 1.10 |
| the same, and none of a slow server | `BusyHostTest`, second checkpoint | 16.5 to 18.7 s | 14.2 to 14.6 s, in three seeds |
| all sources share a coded repair | a commit that lacks 12 MB of one group, on links of 4 MB/s | 21.8 s | 3.9 s |
| the certifier remembers a skipped server whose verdict has ended | three copies; an awaited slow server ends 14 s after two skipped ones | commit 9.0 s | 0.0 s |

All changes together ran on 100 machines with 8+2 and 5 s between checkpoints, on other machines than the run before them:

| Seconds of the checkpoint, and of its commit | Before | After |
|---|---|---|
| a rack is rebuilt | 29.5 (10.7), 32 | 22.0 (0.6), 22.9 (2.0), 26.9 (0.7) |
| a rack is cut off for 20 s | 68 (17.6) | 24.8 (1.3) |

The two longest followed the backlog's bound, which has [since been refined](skipped-members.md#the-backlog). Their tails were one server that received writes at 13 MB/s and 95% CPU.

## At full size

On 400 machines, healthy checkpoints took 15.6 to 16.6 s. The goal with a fault, 22 s and a commit of 2 s, **is met only in part.** The second column adds a rule that was not kept:
all servers pause their background fetches while a seal is older than 0.3 s, for at most 10 s in a row and half of the time. Each column is one run.

| Seconds of the checkpoint, and of its commit | As built | With the pause |
|---|---|---|
| a rack fails | 18.5 (0.9) | 25.7 (8.3), before any rebuild |
| it is rebuilt | 32.5 (10.5), 37.1 (2.4) | 28.3 (1.4), 39.4 (1.9) |
| a rack is cut off | 21.7 (5.2) | 38.2 (7.9) |

The commit of 10.5 s probably waited for the catch-up of one server, which was at 100% CPU and yet received nearly nothing. No writer waited for it any more, so nothing limited
the rebuild's requests for its fragments. The pause was meant for that case, and the rebuild's commits were short with it. But more machines were starved in that run, so it shows no clear gain.
Servers that received only writes, at 3 to 14 MB/s, set the other tails. In the second run, the leader also reported an excess backlog for a server that was cut off; that was not examined.

## What failed

| Attempt | Result |
|---|---|
| Charging a reply for its real size, and letting the source announce a large part, so that the target could reserve it | No gain: 1.64. A record of 1 MB blocked a link for 0.4 s. All grants were then overdue, no writer waited, and the scheduler forgave the debt. |
| Urgency for the first second of a catch-up | After a pause of 3 s, the next commit lacked its third copy (`OutageTest`). |
| Verdicts by the average rate from two thirds of the median, while that is below half of its peak | A healthy server got one beside a slow job (`SlowJobTest`). |
| A stream takes its class for each new request | A slow server's requests waited 30 s for its small share, while a failed rack had made them urgent. They are now repeated in the urgent class. |

## A slow server still sets the time

Simulated: 40 servers in 20 racks with three copies, four of them at 46 to 90% of the link's rate, and 5 s between checkpoints of 14 s. A rack is cut off in the second one.
The next three took 19.9, 51.3 and 16.2 s, with a commit of 4.4 s. With the first form of the backlog's bound they took 30.2, 30.3 and 28.7 s, with commits below 0.1 s: the slowest server needs 27.5 s for its share.

A server that receives r times the link's rate needs 1/r checkpoints' time for its share, and skipping only postpones that. With 15 minutes between checkpoints it catches up unseen.
With 5 s it reaches [its backlog's bound](skipped-members.md#the-backlog) after a few checkpoints, and writers then wait for it. Only a smaller share can end that:

| Option | Gain | Why it is not built |
|---|---|---|
| a placement weight by measured rate | The server needs no skipping, also with a rack down. | It moves all retained data of those groups, at k bytes per byte, and the slow machines change from minute to minute. `node drain` does it by hand. |
| a substitute member for one epoch | The same, without moving old data. | Seal, certificate, reads and repair all assume that a group has the same members in every epoch. It needs a new format and model. |
| a shorter fragment for a slow member | It evens out any rate. | The code needs equal fragments, or more parity. |
| a third parity | With a rack down, one slow member can still be skipped. | It costs every checkpoint 10%, and is a new layout. |

## Costs and limits

- While writers saturate the servers, a rebuild is up to half as fast as before, and groups with a slow member take about ten times as long. A group that cannot commit without it is urgent.
- A slow server without idle time needs many minutes for the groups that move to it. In the fault harness, the healthy servers ended their rebuild within a minute, while it still had 100 MB
  to copy after two. The placement does not avoid it.
- A background reply waits at most 10 s, since a peer whose request times out stores plain data instead. Many waiting peers can therefore exceed the share.
- A part that becomes urgent at its source still finishes in the background class.
- A part in pieces costs its target one copy. Fragments are not divided.
- A source of 0.9.0 states no progress and sends no pieces. A target of 0.9.0 can time out beside a busy source, and then repeats its request.
- Servers learn of other servers' verdicts only with their next directive, such as a seal.
