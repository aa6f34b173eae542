# Checking the promises from outside

## Problem

The simulator runs the production protocol, but not the real sockets, disks and threads, and it was
written with knowledge of the protocol. The promises need a check that shares neither.

## Design

The harness was written from the promises, the manual and the public headers. Its author had read
the design, the runtime and the channels, but no client, server, coordinator, storage or simulator
code. The alternatives below were reasoned about, not built.

| Choice | Alternative | Reason |
|---|---|---|
| Record every operation and result, and check afterwards | derive the data from a seed and check in the reader | A reader cannot know which earlier epochs aborted, and a history can be checked again by a corrected checker. |
| Learn unknown outcomes from a key that each epoch writes | ask the coordinator | The data is what users depend on. A half-visible epoch then fails whether or not its key is present. |
| One process per reader, and a router namespace between hosts | a proxy per connection | The router drops packets silently and in one direction, as a real partition does. |
| No general linearizability search | a checker such as Porcupine | Epoch numbers give the order, so one pass suffices. |

## Findings

All runs were on a shared, loaded machine (32 cores; load averages up to 440, mostly compilers).

| Finding | Evidence | Outcome |
|---|---|---|
| `delete_object()` returned `not_found` for an object that an undecided earlier epoch had created, so a caller would keep the old data. No fault was needed. | seed 6 | Fixed in the client, with a regression test. |
| With 400 servers on starved CPUs, leadership changed every 1 to 2 s without any fault, and each change made all servers register again. | seed 101 at `a9e870f`: 217 elections in 10 minutes; not healthy within 240 s. Each coordinator had run 3 to 5 s and waited 34 to 40 s for a core. | The election timeout now backs off. |
| False suspicion added urgent learners, whose transfers caused more suspicion. | seed 101 at `66fcb81`: 12 elections, but 16,862 urgent learners in a cluster of 12,000 replicas; not healthy within 240 s of the second episode. | Servers keep the connection to a silent leader, and urgent learners are bounded. |
| Catch-up is slow under back-to-back small epochs. | 3 servers, 256 groups, about 15 commits per second: an erased server took 28 s for 43 MB, and waits for health reached 92 s (28 s in the final runs). | Halved later; see [rebuild-under-load.md](rebuild-under-load.md). |

Neither failed run returned a wrong answer in its 44,098 and 40,177 reads; they ended before the
audit. Their commands and limits were not changed for later runs. The same command passed at
`3da64d1` under a similar load: 27 faults, 50 commits, 65,517 reads and no violation. That commit
keeps the connection to a silent leader but does not yet bound urgent learners, so the bound's own
gain was not measured. Before the final runs, 23 other small runs found nothing.

A first guess, that the 400-server cluster rebalanced while it was still starting, was wrong: those
moves were already urgent learners after a stall of the leader.

The harness had one defect. Its initial kill of all nodes waited for each exit before it sent the
next signal, which took minutes with 405 nodes and made it a rolling failure. It now signals all
nodes first, as the episodes do. A second developer checked that the change alters no limit, seed or
workload.
