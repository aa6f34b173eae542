# The member that a group gives up

## Problem

A commit can lack one member of a group. Writers inferred which from a global order of servers, and [nine tuned rules](checkpoint-tail.md) had not made them
[agree](../bugs/replication/writers-skip-second-member.md). Nothing bounded [what a skipped server lacked](../bugs/replication/slow-server-backlog-stops-commits.md).

## Decision

Both sides now state what they know. Writers report the servers whose batches they have given up. The leader answers with the groups in which each slow server is awaited.
A group gives up the member that would take longest to complete:

| Member | Time to complete |
|---|---|
| suspected, and not slow | the longest |
| lacks committed epochs, or joined during an open one | the next longest |
| failed during an open epoch | k+1 times the time for which writers have skipped it, for a repair |
| slow | its delay; k+1 times that if it was skipped in this group, or is the current choice |

A slow server's delay is what it needs for the bytes by which it is behind the median. The leader logs
these facts and its verdicts as timers, and forgets a gap once the epochs that were open are decided. This replaces the order, the class of very slow servers, and the writers' comparisons.

The testers' reproductions ran 8+2 on 20 or 24 servers at 25 Mbit/s, of which one had 30 to 45% of that. The later figures are from one run at a load average of about 40.

| Seconds of the commit, and of the checkpoint | Before | After |
|---|---|---|
| a rack's rebuild starts | 13 to 52 | 0.0; 19.5 |
| a rack returns | 21 to 36; 37 to 52 | 0.04; 35.0 |
| the same beside another container's commits | 26; 40 | 0.04; 23.4 |

## The backlog

A slow server may lack the longest epoch that it has missed since it last caught up, and others of `lag_timeout` in all. Beyond that it is awaited, once what it still lacks of the earlier epochs
is half of a server's share of the longest. That ends with its verdict, or when it has caught up. The last two conditions came with the [smaller share](background-traffic.md) of its catch-up:
a server that lacked a sixth of each checkpoint was otherwise awaited from the third on.

| Option | Why not |
|---|---|
| a bound in seconds of backlog | `SlowServerTest` needs a second checkpoint to skip a server that is 21 s behind, while a rack's loss should wait less than that. |
| a bound in commits | Another container's small commits would reach it during the first checkpoint. |
| moving its replicas | The planner would move them back to a server that is up and empty, and a move copies all retained data. It is left to the operator. |

These were reasoned about, and not built.

## What failed

| Attempt | Result |
|---|---|
| Slow servers divide their common groups by a hash, which doubled the preferred one's delay. | A single slow server was always preferred, and passed a returned rack: a commit of 10.9 s. The others' delays are now halved instead. |
| The leader counts every suspicion as a gap, and writers skip any suspected server. | A new leader suspected the slow server for 1 s, since its directive waited on the full link. Writers dropped its queue: a commit of 14.4 s. They now keep a slow server that still responds. |
| One delay per server, which counts k+1 times after any failure | One writer found the slow server silent for a moment, and all then skipped it: a commit of 7.1 s. A failure now counts only with its own duration. |
| The delay includes the time in which a server only catches up. | Beside a small job it reached five hours. |
| A coded catch-up uses the four least loaded sources of a group, since the most loaded ones end the next checkpoint. | `BusyHostTest`'s second checkpoint took 16.8 to 18.0 s over six seeds and builds, against 16.5 to 18.7 s. That is no clear gain, so it was dropped. With [a smaller share](background-traffic.md) for the catch-up, it takes 14.6 s. |

## Cost and limits

- Checkpoints without a pause run at the rate of a server that cannot keep up, from the third on if it has half of the rate.
- Clients of 0.9.0 know no groups. They get [one order for all groups](../bugs/upgrades/slow-server-is-not-skipped.md), and report nothing, so the leader does not know of their gaps in open epochs.
  Until the upgrade is finalized, a leader change forgets the gaps.
- A heartbeat response has up to two bytes for each awaited group, and a record of the timers ten for each skipped one.
- The delay keeps growing after the other servers have finished, since with full write buffers the remaining wait is unknown. A late change of the choice can therefore cost more than it saves.
- A gap is forgotten after 100 times its duration, so that one epoch that stays open for hours does not stop all skipping. That epoch's commit may then wait for a repair.
- If two members lack batches, the certifier still orders the repairs of both.
- Below about 10 Mbit/s, a server's catch-up floods its own link, and its fetches time out.
