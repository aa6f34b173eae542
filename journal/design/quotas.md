# Container quotas

## Problem

One container could fill the disks, after which every container's epochs aborted with `no_space`.

## What to count

| Option | Result |
|---|---|
| Bytes on disk (`stored_bytes`) | Rejected. Dead space may double it while any container writes, and a rebalance adds copies, so a job that does not grow could abort, and deleting keys might free nothing. |
| A counter in the log | Rejected. The log knows what an epoch writes, but not what it overwrites. |
| The servers' live bytes, divided by the number of copies | Chosen. Aggregation already computes them. |

## Where to check

| Option | Result |
|---|---|
| Each server limits its share | Rejected. Keys are not spread evenly, and no server knows the container's usage for the error. |
| At the join | Rejected. The epoch's size is unknown, and so is whether it only deletes. |
| The leader, before it proposes the commit | Chosen. An abort is already atomic, and containers without a quota pay one lookup. Heartbeats carry the bytes so far, which stops an epoch that never finishes. |

Ranks report their own size. The servers' seal reports could, which would also stop a modified client, but a server would have to
classify every batch, and could not tell an upgraded container's deletion markers from data.

## What failed

The simulator's quota workload found all but the last.

| Attempt | Failure |
|---|---|
| Wait `lag_timeout` for the usage to fall, then abort | In 2 of 300 seeds an epoch after a deletion aborted, since the analysis took longer. On a large index it is due only after 100 µs per entry. The leader now requests the analysis and waits for its result, which also replaced a 5 s delay of every refusal. |
| Wait only for the analysis | In 21 of 187 seeds the same epoch aborted, because deferred replication still retained the epoch before the deletion. |
| Subtract the bytes of released epochs before the next analysis | In 2 of 600 seeds twice the quota committed: an analysis that overlaps commits credits live bytes to an older epoch. The first guess, uninstalled deferred epochs, was wrong. Live bytes are now an upper bound. |
| Take the mean over the replicas that are up | In about 1 of 1,000 membership seeds an epoch that fitted was aborted: a server that had dropped a replica still counted its bytes. Uneven groups could do the same during a move or an outage. The leader now waits for that server's analysis, and divides by the highest copy count, so that it errs low. Leaving out the servers that are down as well would have let a lost server raise the quota, so they are estimated. |
| Make a requested analysis due at the current time | Real refusals took the whole `stall_timeout`: the clock was read twice, so the deadline was always later. Simulated time stands still within a step, so only the timing on a real cluster showed it. |

## Measurements

Six servers on one busy 32-core machine, through the Python client:

| Case | 1,000 keys | 4,000,000 keys |
|---|---|---|
| commit that has to wait for an analysis | 0.10 s | 0.45 to 0.60 s |
| refusal | 0.02 to 0.10 s | 0.10 to 0.51 s |

The median of 300 small commits was 8.0 ms without a quota and 8.1 ms with one; an earlier run had 10.6 and 11.1 ms.
