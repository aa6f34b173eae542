# Deferred replication

## Problem

With full links and compressed data, only fewer bytes before the commit can shorten a checkpoint. The links are idle for
14 of every 15 minutes, and the first promise needs only two copies.

## Options

| Question | Option | Result |
|---|---|---|
| How do writers learn the deferred members? | member `(group + epoch) % 3` | Not built: by calculation, the busiest of 400 servers with 30 groups each would get 27 groups instead of 20. |
| | a table that each sender derives from the map; the log holds a rotation and the avoided servers | Built first, and replaced: it cannot know the groups' sizes, and a change of the map ended the deferral. |
| | two bits per group in the log and in each join response | Chosen. We first rejected its 1 kB for each of 20,000 joins, but that is 0.02% of a 100 GB epoch. |
| How is the backlog bounded? | make an epoch immediate while its predecessor lacks copies | Rejected: with a server down, that is every epoch until the rebuild ends. |
| | do not defer a member that lacks the previous epoch | Chosen. The existing rule that a certifier has all earlier epochs then bounds it to one epoch. |
| What about a member that is up but late? | defer it in all its groups | Rejected by calculation: it then has to fetch 1.5 times what the others receive, and never catches up under continuous writes. |
| | make the epoch immediate | Chosen. |
| When does the retained replicated epoch advance? | only when the leader logs a completion | Rejected: with `retain_count` 1 the next commit can release the epoch first, and then it would never advance. |
| | also in the commit command, from the seal reports | Chosen. |
| Which repairs does a seal order? | all, after `third_copy_timeout` | Rejected: after a server failure, the few that the commit needs would share their streams with the whole third copy. |
| | those of groups with fewer than two copies | Chosen; all of them only if the sums still differ afterwards. |

The [manual](../../docs/reference/deferred-replication.md#measurements) has the current figures.

## Even loads

The busiest server sets the checkpoint's time. This is its load over the mean, computed for random maps whose groups differ by 10%
(400 servers, 4,000 groups) or 15% (12 servers, 256 groups). The failure is the median one of any single server.

| Choice of the deferred members | 400 servers | After a failure | Its third copy | 12 servers | After a failure |
|---|---|---|---|---|---|
| the derived table | 1.113 | 1.113 | 1.15 | 1.035 | 1.168 |
| the leader's search, without sizes (a first epoch) | 1.075 | 1.094 | 1.10 | 1.024 | 1.128 |
| with sizes, moving one group at a time | 1.045 | 1.077 | 1.19 | | |
| with sizes, and pairs of moves, but no term for failures | 1.022 | 1.076 | 1.19 | 1.002 | 1.170 |
| all of these (the product) | 1.025 | 1.073 | 1.19 | 1.010 | 1.119 |

The search takes 7 ms for 400 servers and 70 to 80 ms for 10,000, once per epoch, on a loaded machine. Its price is a less even
third copy, since a server with large groups now fetches more of them. On 12 real servers it shortened an epoch from 7.22 s,
the first, to 6.92 s. On 400 simulated servers (16 Mbit/s, 1.2 GB) an epoch took 1.18 times its bytes' time before, and now
1.14 times as the first and 1.08 times afterwards.

Weighting servers by their measured rates was not built. The rates come from half-second samples, and their noise
would unbalance equal servers.

## A server that fails in mid-checkpoint

One run on 400 machines took 37.8 instead of 26.6 s. We guessed that the failed server's neighbours were overloaded. **That was
wrong.** Each of its 20 groups falls to another server, which then receives 21 groups instead of 20. That 5% is the minimum,
because moving a further group only makes another server the one with 21. On 12 servers it is 9%. With the old table, a kill
added 7% on 100 simulated servers and 3% on 400. It now adds 5.5% on 400, to a shorter epoch: 1.14 times the bytes' time instead of 1.22.

The simulation never reproduced 42%, and that run left no profile. Three defects can each explain some or all of it:

| Defect | Evidence | Remedy |
|---|---|---|
| If no member of some group had all its batches, and its repair outlasted `third_copy_timeout`, the leader ordered repairs in every group. | By reading, and a unit test. It takes two skipped members in one group, and that run had four slow servers. The third copy's bytes need 10 s, and 11 s were added. | The other groups wait until those with fewer than two copies are repaired. |
| A brief silence queued all pending batches for the deferred members, for good. | Three of six simulated servers, paused for 1 s of 10: 2.71 copies were sent. | Unsent batches are deferred again: 2.14 copies. |
| With one server impaired, an agent visited all its pending batches every 50 ms. | With 200 ranks and 100 servers, a quarter of its core instead of 4%. Such an agent answers credit late, which can make servers look slow. | A tick visits a tenth of them, or 1,024. |

## Part sizes of the third copy

| Parts of concurrent streams | Simulated, 12 servers at 100 Mbit/s; derived table | The same with even loads | Twelve one-core servers, random bits |
|---|---|---|---|
| three per stream, together 3/8 of the window | 1.26 | 1.16 to 1.17 | 1.9 to 2.4, at 97% CPU |
| three per stream, of at least 64 KiB | 1.35 to 1.41 | 1.25 to 1.26 | 1.32 to 1.48, derived table |
| one per stream, together half of the window | | 1.35 to 1.38 | |
| one per stream, together the whole window | | 1.18 to 1.20 | |
| one per stream, of 32, 64 or 128 KiB | | 1.18; 1.23; 1.46 | |
| one per stream, the whole window, at least 64 KiB (the product) | | 1.15 at 200 Mbit/s | 1.17 to 1.33, at 60% CPU |

The figures are multiples of the bytes' time. Simulation and real servers had seemed to disagree about large parts, but the simulated
miss came from the derived table. Admitting the replies through the source's link scheduler gave 1.45 to 1.86. With 100 servers, a
target has 20 sources, and a limit of 32 streams instead of 16 gave 1.44 instead of 1.55. Large parts cost a little on very slow
links: 1.40 instead of 1.31 at 24 Mbit/s.

Ocean state takes 1.20 to 1.45. In a run on one machine, its busiest server fetched 10% more than the mean, and its link was the limit.

## Power losses

Each run wrote 1.5 GB to 12 separate servers, cut the power while the third copy was under way, and then verified every byte in a restart.

| Power loss | Result |
|---|---|
| all servers, under 1 s after the commit | no violation; three copies 10 s after the commit |
| all servers after 2 s, and again 2.5 s after their restart | no violation; three copies after 15 s |
| all servers and coordinators; one server never returned | no violation |

Restarted servers no longer know the batches of installed epochs, so transfers made the third copy.

## What went wrong

- **Servers that caught up were judged slow,** two of twelve after those power losses. Streams that fill the window count as a backlog,
  although their sources are the limit. A server that receives nothing from writers now gets no new verdict.
- **Overriding the table for an avoided server unbalanced it.** With one of 12 servers down, a simulated checkpoint took
  24% longer, where 9% is the minimum. Such groups are now fixed inputs of the balancing.
- **A source whose disk hung blocked its half of the fetch for a minute,** because it answered pings. In simulated time, with
  three or five servers and epochs of 8 MiB, the next commit took 50 to 85 s, against 7 s with immediate replication. It now takes
  at most 10.4 s: a catch-up stream fails after `lag_timeout`, and the other source sends that share.
- **`verify` failed on a healthy cluster** directly after a commit, since the deferred members were incomplete. It now waits for them.
- **A group could count as on time with one copy,** if a second member had lost only the newest epoch. It is now degraded.
- **A refactoring stopped passing the deferral to the agent,** which then sent three copies. Only a cluster run showed it; the
  benchmark's test now expects fetched batches.
