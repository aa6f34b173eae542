# A commit costs what it wrote

## Problem

Every commit made the leader exchange several frames with every server, and handle a message for each replica in the seal report, in the
certificate and in each later report. A commit of 8 bytes took ten times as long on 3,200 servers as on 400, and a full one cost the leader 24 µs per group
([leader-overload.md](leader-overload.md)).

## Decision

| Change | Replaces |
|---|---|
| A finish lists the written groups, up to 256. Only their members and the witnesses seal. | a seal on every server, and a tally of all groups |
| Directives to other servers are postponed, and then carry all changes. | a broadcast per decision and per publication; the partial directive `has_only_retained_epochs` |
| A container report has one epoch and `last_assignment`, with exceptions. | a message per replica, and the leader's entry and counts for each |
| Seal reports and certificates are parallel lists. The state machine's check also yields the missing copies. | a message per group, and a second pass over a copy of the command |
| Histories are in pages of 64 groups, and are edited without parsing. | a copy of all groups per commit and per drop |
| Postponed directives, container reports and digest drops are paced by the cluster's size. | a directive per heartbeat; up to three reports per server and commit |
| A server keeps only its own groups of the map, and frees the memory that parsing its config took. | 0.7 KB per group on every server |
| A server registers over the connection that announces the leader. | a second connection, and a handshake per server at each election |

`spec/directives.pml` has no violation in 2.9 million states, and each of its four switches has one.

## What every server must know

Postponing broke three things that had relied on the broadcast: [pipelined seals](../bugs/coordinators/pipelined-commits-wait.md), and
[lookups and a takeover's pin](../bugs/coordinators/outage-blocks-open-epochs.md) during an outage of the coordinators. For the lookups:

| Option | Verdict |
|---|---|
| broadcast at every join, or while an epoch is open | every small commit would again cost a frame per server |
| fall back to an older epoch after a timeout | a lookup could miss an object whose commit the client has seen |
| look up at `catalog_epoch`, and broadcast the publications that raise it | chosen. Every response that tells a writer of a commit has that field, so cached lookups also outlive pipelined commits. |

## Options that were rejected

- **Telling each server only of its own containers.** `rebuild-log` takes the containers from the newest record, which could then lack a commit of
  another one (`WITHOUT_POSTPONED_CHANGES`). Postponing whole directives changes no invariant, since the protocol already tolerates any delay.
- **Logging the list of groups.** The digests prove completeness without it, so it is only a hint. A new leader seals all servers.
- **Only asking at a read.** A reader with a pin would depend on the coordinators for up to a second after each commit. A pin therefore sends
  the postponed directives. A container whose every commit is pinned thus still costs one frame per server, after the commit has returned.
- **Postponing all releases.** A write could fail for lack of space that a small commit has just released. The servers that the next commit
  wrote to hold the overwritten data, so they learn at once.
- **A bit mask of members as the certificate.** A map change between the proposal and its entry would shift the bits.

## Measurements

Single runs, with all nodes on one 32-core machine at load averages of 50 to 900, which inflate even CPU times. The first five changes were
measured together, and so were the last three; a change's own gain is known only where a row is specific to it.

| | Before | First five changes | All |
|---|---|---|---|
| frames that the leader sends per commit of 8 bytes, 100 and 800 servers | 320; 2,006 (0.8.0) | 91; 297 | 89; 181 |
| median of that commit, 400 and 3,200 servers, ms | 28; 279 (0.8.0) | | 3.6; 4.5 |
| leader CPU per group and commit, 400 servers and 20 jobs, µs | 16.5 | 8.2 | 6.8 |
| the same with 1,200 servers and 40 jobs | 24, with 200 jobs | 13.5 | 13.4 and 18.5, before the last pacing of drops |
| frames that the leader received in those runs | | 269,000 | 171,000 and 197,000 |
| idle server's memory, 1,200 servers, MiB | | 10.6 | 3.5 |
| failover, 400 servers and 20 containers, s | 1.08 | | 0.75 |

100,000 ranks committed in 0.6 to 0.7 s to 32,000 groups on 400 servers. On 3,200 servers, that run did not end within the 30 s that were left for it.

## What bounds the missed targets

[scale-targets](../measurements/scale-targets.md) has the later changes and figures.

| Target | Bound |
|---|---|
| 3 µs per group and commit | A full commit still exchanges about four frames with each server, which has ten groups' worth of work. The kernel alone took 23% of the leader's time, or 3 µs. Heartbeats took another quarter, since the servers' share of the cores sets the run's duration. The rest is flat, and mostly cache misses: no function exceeds 7%. Going lower needs several leaders, or certificates per server instead of per group. |
| longest step of 50 ms | Met on 400 servers; 59 to 69 ms on 1,200. One iteration can hold a decision, an entry and a slice of reports as long as both. During a rebuild with 100 containers it was 232 ms, which was not profiled. |
| failover in 2 s | 2.2 to 2.5 s on 1,200 servers, of which the election took 0.9 s. Handshakes led the new leader's profile. They are gone, but that size was not measured again. |

## Wrong guesses

- **Every report could count as the periodic one.** That shifted the samples of the slow-server detection, which then took 7.5 s instead of 5.
- **Drops could wait in proportion to the servers that have reported.** Reports trickle in, so every tick still made a command. The wait now follows the listed digests.
- **The leader would limit a rebuild.** With 100 jobs and 50 of 400 servers lost, two runs did not recover within 65 and 244 s, on about five cores. Each server reconciled
  every container at every map change. It now does so only for its own groups, and a third run, on about seven cores, recovered in 55 s. Recovery on starved servers is thus not proved.
- **Overload would end with the clients.** With 1,000 jobs of two checkpoints on 160 starved servers, 1,863 commits returned in 200 s, with one election, and a new commit
  then took over 10 s. With one checkpoint each, all returned, and the next commit took 32 ms.
