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

`spec/directives.pml` has no violation in 2.9 million states, and each of its four switches has one.

## Options that were rejected

- **Telling each server only of its own containers.** `rebuild-log` takes the containers from the newest record, which could then lack a commit of
  another one (`WITHOUT_POSTPONED_CHANGES`). Postponing whole directives changes no invariant, since the protocol already tolerates any delay.
- **Logging the list of groups.** The digests prove completeness without it, so it is only a hint. A new leader seals all servers.
- **Only asking at a read.** A reader with a pin would depend on the coordinators for up to a second after each commit. A pin therefore sends
  the postponed directives. A container whose every commit is pinned thus still costs one frame per server, after the commit has returned.
- **Postponing all releases.** A write could fail for lack of space that a small commit has just released. The servers that the next commit
  wrote to hold the overwritten data, so they learn at once.
- **A bit mask of members as the certificate.** A map change between the proposal and its entry would shift the bits.
