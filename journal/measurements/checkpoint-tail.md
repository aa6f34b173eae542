# The tail of a checkpoint on 400 servers

## Problem

[On 400 machines](customer-shape.md), checkpoints took 36.8 to 39.4 s against 31.6 s for plain TCP. A sampled host's rate fell over the last
4 to 10 s, 633,000 transfers were overdue (about a tenth), and 1.4% of the bytes were relayed. Only the earlier run of commit 41ea6a6 kept its
node output, and **nothing below has been confirmed on 400 machines.**

## What the earlier run rules out

| Hypothesis | Evidence |
|---|---|
| unequal group counts | every server had 30 groups |
| unequal bytes per server | the busiest had 5% more than the mean: 790 MB, or 31.6 s |
| heavy hosts end alone | the largest listed host had 4% more than the mean. The last five hosts ended within 70 ms, and some had less than the mean. |
| a rank's buffer blocks behind the busiest servers | ranks were blocked for 1.1 and 1.4 s in the second and third epoch |

Instead, a few servers with ordinary shares had a backlog until the end: 762 MB in 45.5 s, for example. The 40 sampled servers were idle
by then. The tail is a few servers below their links' rate. A host whose rate falls gradually, as in the later run, waits for servers too.

## The model

`LargeClusterTest` has 100 hosts, the production scheduler of each server, those shares, and the benchmark's plain TCP. With 400
servers, the busiest link needs 31.8 s:

| Second epoch, s | Plain TCP | Before | Now |
|---|---|---|---|
| clean | 31.8 | 31.8 | 31.8 |
| hosts with only 10% of spare rate | 31.9 | 31.9 | 32.4 |
| grants are used after 20 ms on average | 34.0 | 34.8 | 32.3 |
| 5 ms on average, and 15 ms more for one server in ten | 31.8 | **39.5** | 33.0 |
| 25 ms more for one server in ten | 32.6 | 59 on 10 servers | 34.5 |

Weighting grants by the hosts' backlog therefore has nothing to gain. The fourth row has the real run's signature: plain TCP is unharmed,
and the checkpoint takes 39 s. The window took any delay that all senders share for a queue. It shrank, the peak rate followed,
and it recovered only after reaching its minimum. Jitter of 15 to 20 ms reproduces the share of overdue transfers. Whether the real paths had such delays is not known.
The last row misses the test's bound of 5% on 400 servers, and meets it on the 10 that CI runs.

## Changes

Each was undone by itself in the simulator; the model has 10 servers and needs 31.1 s.

| Change | With → without |
|---|---|
| The window grows while the rate is below 96% of its peak. The peak falls only when all transfers of a round are overdue. | 15 ms more: 31.1 → 36.8 s; 25 ms more: 31.1 → 58.4 s; jitter: 31.8 → 33.2 s |
| Frames do not grow with that part of the window. | jitter: 31.8 → 32.5 s |
| A sample of a host's queue covers at least eight frames. | 100 hosts with jitter: 0 → 35% relayed; without jitter: 0 → 6% |
| An acknowledgement tells the writer when its next turn is due, and it sends no ping until then. | 100 hosts: 0.5 → 1.7 pings per frame |

Pings matter because a server's core mostly served its tunnel: it was 50 to 80% busy at 1,800 packets a second, and 35% with plain TCP's 570.
Most servers that the leader judged slow had used a third more CPU time than the median. The CPU saving itself was not measured.

## Costs

- A full link's queue is 24 to 48 ms under jitter. The simulated read p99 with 100 hosts rose from 32 to 51 ms.
- A slow host's first epoch fell from 95 to 85% with records of 2 MiB, because its samples take longer.
- A writer notices a silent server up to 1.25 turns later: 0.75 s with 100 hosts at 200 Mbit/s.
- If *all* of a server's senders become 35 to 47 ms later, the window can settle low: 44 to 160 s in the model, where it was 43 to 98 s.
- On one machine, three alternating runs showed no difference: 517 to 687 MB/s against 476 to 835 with 12 servers, and 841 to 1,109
  against 825 to 938 with three. Nothing was relayed.

## What failed

- **A higher cap on the window alone** did nothing for longer paths.
- **The smoothed rate as the signal** lags after each idle period. Clean links then kept queues of 45 ms, and hosts relayed up to 23%.
- **Lowering the peak only after several overdue rounds.** Overdue grants leave the window, so the queue reached 100 to 750 ms meanwhile.
- **Delaying pings from the grant on.** A ping also reveals that a frame's last packet was lost. Shallow queues fell from 95 to 93%.

## The next run

Each epoch's `links` in the benchmark's report lists every server and host. A late server with many overdue transfers has slow paths or senders;
one with overflows has loss; one with a high CPU time has a slow machine; and one with more bytes has a larger share.
