# Membership and rebuild planning

## Problem

Replicas must move after a loss, a drain or an addition, under load and across leader changes, without dropping the last
copies of a committed epoch and without starting a cluster-wide rebuild over a short outage.

## Decision

The map is an explicit table. The leader computes the next changes from the map and the servers' reports alone: per
group it picks the three members to keep, adds a learner if there are fewer, and removes a surplus member once those
three are complete. Safety rests on one check at apply time, that two other members hold the group's last write.

Options that were only reasoned about:

- **Computed placement (CRUSH, jump hashing).** No table to distribute, but random placement loads servers unevenly,
  and with 30 replicas each the fullest server sets the checkpoint time. The table gives exactly 30 on each of 1,000
  servers, each with at least 50 distinct peers of a possible 60 (`server_loads_test.cc`).
- **Rebuild jobs in the log.** Each needs its own recovery, cancellation and merging when a second server fails. Without
  them the only stored intent is `Member.replaced_server`, because a rebalance learner otherwise looks like one to undo.
- **Map deltas.** The whole map goes to every server: about 300 KB x 1,000 per change, by estimate. It is serialized
  once and changes are batched, which keeps both directions of the session free of history. Deltas are the next step if
  changes become frequent.

## Checked

With scripted servers in the simulated runtime (`membership_test.cc`):

| Scenario | Result |
|---|---|
| a sixth server joins five, 40 groups | 20 moves, the minimum; 20 replicas on each |
| one of six is lost, and later returns | 24 on each survivor, then 20 on each |
| two of six die, and an epoch opens | it commits with two copies within one simulated second |
| eight servers start 2 s apart, after a leader change | no map change |

## Traps

- **Uncommitted batches.** The apply-time check covers committed data only. A batch of an open epoch has two
  acknowledged copies, and two removals in a row could drop both, which would abort the epoch. The first rule, one
  removal per group and epoch, deadlocked with the wait for a dead member's seal report (see the
  [commit protocol](commit-protocol.md)), and was too weak (see [member removal](member-removal.md)).
- **Starvation.** A witness must have installed the newest commit durably, and back-to-back commits can keep it one
  behind for ever. Accepting a seal certificate as a witness would avoid that, but a certificate does not prove that the
  previous epoch's installation is durable. The leader instead pauses commits briefly after `lag_timeout`
  (`DrainEndsUnderBackToBackCommits`). Certificates do count for `cluster status`, which would otherwise show degraded
  groups after every commit.
- **A dead process's registration** can be applied after its successor's, and would lock the live process out. The
  conflict is reported only if the leader has had a report from the newer incarnation.
- **An outage is not a loss.** The fault harness stopped 400 servers one by one over more than its 20 s
  `rebuild_delay`, and the leader added 1,275 learners in one change, on servers that were about to stop too. Time in
  which most servers are down no longer counts. Stopping fewer than half of them still starts a rebuild.
- **Urgent learners feed overload.** On one host at load average 250 with 400 servers, false suspicion added learners,
  whose transfers caused more suspicion: 16,862 urgent learners for 12,000 replicas, and no healthy cluster after 240 s.
  They now wait 30 s when over a tenth of the servers are suspected, and their number in progress is capped. A real loss
  of that size delays the commit by as much.
