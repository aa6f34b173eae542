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
