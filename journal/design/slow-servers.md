# Slow servers

## Problem

One of 12 servers at a quarter of the rate added 140% to a checkpoint. Each writer skipped a replica that lagged the other
two by 5 s, and the commit then waited 15 s for a repair that could not finish. With
[small windows](flow-control.md), the same rule skipped healthy servers: a writer's turns at three servers can be seconds apart.

## Options

| Signal | Result |
|---|---|
| the writer's own wait | 2,807 repaired batches in two epochs without a fault |
| the server's backlog against its peers' | only reasoned about: once write buffers are full, the server with the largest share holds the whole backlog, even if that share is 1% larger |
| the rate while saturated, against the median server's last known rate | chosen; only the leader sees all rates, so it decides, and heartbeat responses carry the verdict |

The first timeout was 2 s. It skipped a disk that stalled for 3 s, which two existing tests forbid, so it is 4 s. That costs
nothing while the write buffers have space, and once about 2 s otherwise.

A commit estimates a repair as the missing batches, at the recent mean size and the observed rate. It waits only if that
fits in 1 s or 5% of the epoch. A server that is not slow and only has to flush keeps the old limits, so that a slow
`fsync` costs no copy.

## Figures

| One server at a quarter of the rate | Without it, s | With it, s |
|---|---|---|
| 12 separate machines, 600 processes, two different runs | 10.8, 10.7, 10.9 | 10.8, 10.8, 12.3, 11.4, 11.1 |
| simulated, 6 servers, large write buffers | 7.0 at the links' rate | 7.2, 7.2 |
| the same with full write buffers | 7.0 | 9.1, 7.2 |
| simulated, two of 8 servers, which share groups | 7.0 | 10.8, 9.3 |

The epoch of 12.3 s spent 1.1 s in its commit, which matches `third_copy_timeout`. On 100 machines without an injected
fault, one verdict in five epochs caused the repair of 183 batches, and the commit had three copies.

## A wrong verdict

On 400 machines, one checkpoint ended with a long tail of slow writes, and 62 servers were found slow. They had a backlog
90% of the time. The others had less, so the median kept the rate of the links. Now any backlog of a quarter of the time lowers
a server's known rate, and overdue grants count as backlog, so a slow writer lowers all rates alike. Nine further epochs on
those machines had no verdict, but it is not known whether they had such a tail.

## Stragglers, shared links and second verdicts

[Runs on 400 machines](../measurements/where-the-time-goes.md) showed three faults of this design. `StragglerTest` reproduces the first two in the simulator.

| Fault | Change | Simulated seconds with three copies; with 8+2 |
|---|---|---|
| 1 to 2% of the machines ran at 50 to 80% of the rate, above the threshold or not below it in eight successive samples. Everyone waited 5 to 12 s for them. | A server that has been below 90% for the timeout in all, and is 1 s behind, is slow once most servers have drained. | two of 30 hosts at 70 and 75%, where the links need 13: 18.0 → 15.6; 19.0 → 15.7 |
| | The sample in which a backlog ends counts as drained, since an idle server reports only once a second. | 15.6 → 14.7; no change |
| | Writers scan their batches at once after a verdict, and an early report no longer delays it by a sample. | 14.7 → 14.2; 15.7 → 15.4 |
| Writers skipped a slow member although another one of the group was catching up, or had been skipped earlier. The commit then waited 27 s for repairs, which cost 8 times their bytes. | The leader states the order in which servers were first skipped. | a returning server and one at 60%: no change; 32.5 → 18.2, and the commit 15.1 → 0.1 |
| Eight servers divide their host's link unequally. On 3,200 servers, that and saturated processors gave 788 verdicts. | The reference is the median *host*, and a server's rate counts as at least its host's mean. | ten hosts: one verdict → none |

On 400 machines, [the gain with 8+2 was much smaller](../measurements/where-the-time-goes.md#after-those-changes). The [next design](checkpoint-tail.md) replaced the wait for drained servers, and the commit's wait for a slow server's repair. The first change has a price: such a commit has two copies, or k+1 slots, in the stragglers' groups until they have caught up. Waiting would reach the
full redundancy no earlier with three copies, and the epoch would be uncommitted meanwhile.

| Option | Why not |
|---|---|
| one threshold of 90% at any time | A server with a slower link and a smaller share would lose its copy although it delays nobody. |
| the new rule also if the median host was never saturated | A writer with a small buffer sends bursts, whose rate then counted as the median's. `BusyServerIsNotSkipped` failed. |
| the order of skipping without exceptions | A server that had been suspected while no epoch was open, or had missed a few batches, made writers wait for a very slow one: 60 s instead of 20 to 32. |
| a delay that sums the ratios of single samples | With records of 2 MiB and loss, the median swung between 0 and eight times the link rate, and a healthy server got a verdict. The delay now compares sums of bytes. |
| only the rule for drained servers | It needs no hosts, but the verdict for a server at a quarter of the rate would come 1.5 s after the others have finished. |
| sending a straggler's remaining batches to a server outside the group | This alone would keep the full redundancy. Certificates, reads and repairs would all need a second location for a slot. |
| more frequent heartbeats near the end | It would save up to 1 s, but 6,000 hosts would send 24,000 a second while the leader seals. |

**Still open:** the windows of a host's servers add up. With eight servers on a link of 200 Mbit/s the checkpoint loses nothing, but simulated reads beside it have a median of
81 to 112 ms and a p99 of 380 to 680 ms. One scheduler per host would need shared state between the servers.
