# Sending servers only what has changed

## Problem

Directives and reports carry state, so their size followed the state: [all retained epochs](../bugs/coordinators/retained-epochs-slow-the-leader.md) at every commit, and
[all containers](../bugs/coordinators/failover-describes-every-container.md) at every election. At the limit of 65,536 epochs, each witness would get about 1 MB three times per commit.
The profile of a failover was flat, at 3 to 7 µs per container and server, so no faster encoding would have sufficed.

## Decision

The messages omit what the receiver has, and `DirectiveCache` restores it on the server. Every check of the log, and every record on disk, still sees whole directives.

| Option for the failover | Verdict |
|---|---|
| the containers that changed since the server's revision | No bytes per container, but a restored log reuses revisions, and dropped digests make none. |
| one encoding of all containers, shared by the servers | 800 KB per server: 13 s for 400 servers on a link of 200 Mbit/s. |
| **a hash of each container's directive** | 12 bytes per container and server. It depends only on the content, so any leader or log can trust it. |

## Measurements

Single runs of real processes on one machine, at load averages of 30 to 60, which inflate even CPU times.

| 100 servers, 4,000 containers with one key each | First commit after the leader's kill, s | Leader's CPU time until then, s | Its longest step, ms |
|---|---|---|---|
| before | 3.5 | 3.0 | 57 |
| tokens, and at least 256 bytes per report in the window | 2.7 | 1.3 | 124 |
| also one contiguous table of hashes per log entry | 1.9 | 0.8 | 34 |

On 40 servers with 3,000 retained epochs, a commit of one key took the leader 36 ms of CPU time before, and 6.9 ms after, against 3.9 ms with 300 epochs.
The changes to reports, directives and the forecast were measured together.

**Wrong guess:** comparing tokens would be free. Walking the containers for each registration missed the cache several times per container, and cost a third of encoding them.

## Cost, and what remains

- A server keeps about 300 bytes more per container, and a second copy of its retained set.
- Every server still reports every container to a new leader. That takes 4 µs per pair, in time slices behind the commits.
- A server checks and records all containers in one step of its registration: 100 to 120 ms with 4,000 on the loaded machine, before and after.
- A witness still writes the whole retained set at each commit, so the commit above took 31 ms, against 11 ms with 300 epochs.
