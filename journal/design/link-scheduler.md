# One link scheduler

## Problem

The [first windows](flow-control.md) were tuned on small records and clean links. On 12 separate machines, 0.3% packet loss
halved the rate, 1% reordering cost a third, and one client host at 300 Mbit/s made a checkpoint of 10 s take 27 s. Any
packet that arrived out of order shrank the window for all senders. A grant covered at least a whole record, and held the
write budget until its sender had used it. Four classes each had a queue, a count of bytes in transit and an overdue rule.

The sections up to [the second version](#the-second-version-each-change-by-itself) describe earlier code. [checkpoint-tail.md](../measurements/checkpoint-tail.md)
has the rules that a server's rate added, and [scaling.md](../measurements/earlier-manual-figures.md#imperfect-networks) the current figures.

## The table

`flow_control_test --gtest_filter='Table/*' | grep '^|'` simulates one checkpoint per condition: 6 servers at 200 Mbit/s,
three hosts, epochs of 4 s. The share is that of the busiest link, or of one copy on the slowest host. Each cell is the
second epoch with seed 1, for records of 64 KiB / 2 MiB.

| Condition | Share before, % | Share now, % | Read p99 before, ms | Now, ms |
|---|---|---|---|---|
| clean | 99 / 99 | 99 / 99 | 49 / 77 | 29 / 32 |
| queues of 100 kB | 88 / 99 | 98 / 98 | 7 / 110 | 7 / 7 |
| round trip of 10 ms | 96 / 97 | 97 / 97 | 52 / 85 | 41 / 45 |
| the same at 1 Gbit/s | 62 / 65 | 93 / 87 | 19 / 23 | 24 / 18 |
| 0.3% loss | 92 / 97 | 98 / 99 | 8 / 34 | 28 / 29 |
| 1% reordered | 93 / 99 | 99 / 99 | 8 / 76 | 30 / 30 |
| one host loses 1% | 86 / 99 | 99 / 99 | 8 / 71 | 33 / 35 |
| one host at 120 Mbit/s | 33 / 38 | 93 / 96 | 43 / 67 | 34 / 46 |
| all hosts at 120 Mbit/s | 32 / 38 | 91 / **77** | 20 / 35 | 41 / 36 |
| 100 hosts, queues of 100 kB | 85 / 89 | 98 / 98 | 7 / 331 | 7 / 7 |
| 100 hosts, 0.3% loss | 94 / 99 | 97 / 99 | 8 / 78 | 29 / 36 |
| disks at 200 Mbit/s | 99 / 99; commit 648 ms | 99 / 99; commit 144 / 171 ms | 2 | 2 |

Records of 16 MiB now reach 98 to 99%. Before, two of their three rows timed out, perhaps only because the simulated
connection lacks the real one's liveness frames.

**The simulator understates the old faults.** It showed 92% where real TCP with packets of 60 kB gave 49%, and it did not
reproduce the slow job that stalled another. It never retransmits spuriously, and its servers here have no CPU cost. Both
of those hid the failure on 400 servers below.

## Each part by itself

The same table, with one part of the first version (commit 3b66f04) switched off. Rows that did not change are omitted.

| Without | Worst rows, with the part → without it |
|---|---|
| pieces for large records | 100 hosts, shallow queues, 2 MiB: read p99 26 → 686 ms, and two copies; clean, 16 MiB: 28 → 191 ms |
| the lowest latency of a round (the last one instead) | beside a slow job: 79 → 17% |
| the overdue rule | beside a slow job: 79 → 7%; one slow host: 94 → 77% |
| the loss limit | 100 hosts, shallow queues: 95 / 98 → 84 / 62%, with 363 and 69 repaired batches |
| the tolerance for random loss | nothing in the simulator |
| several requests per connection | one lossy host: 99 → 93%; the first epoch of a slow host: 90 → 69% |
| relaying by itself | one slow host: 94 → 34%, and two copies |
| the bound on unflushed bytes | commit with slow disks: 121 → 676 ms |
| a higher weight for lagging connections | nothing; beside a slow job, 79 → 90%, so the weight fell from 4 to 2 |
| probes (see below) | nothing, so they are gone |

Lagging connections keep some weight because hosts on 100 real servers [once fell behind](flow-control.md) without it.
That was not measured again.

## Real TCP

12 one-core servers at 200 Mbit/s and 600 processes on three hosts, two epochs of 1 GB in one run each. Traffic passes
through tunnels that use the machines' cores. **These are from commit 3b66f04,** before the changes of the next section.
Every commit had three copies and no repair.

| Condition | 0.3.0 | Checkpoint, s | Of plain TCP | Read p99, ms |
|---|---|---|---|---|
| clean | 92 to 95% | 10.8, 10.7 | 94% | 55 |
| 0.3% of all packets lost | 49% | 10.8, 10.7 | 98% | 57 |
| 1% of the clients' packets reordered | 66% | 10.8, 10.8 | 96% | 102 |
| one host loses 1% | 49% | 10.8, 10.7 | 105% | 115 |
| one host at 300 Mbit/s | 27 s | 13.1, 13.4 | | 196 |
| records of 2 MiB, 12 processes | | 11.9, 11.9 | not run; 84% of the nominal rate | 95 |

## The first version failed on 400 servers

Epochs took 39 to 49 s against 32 s for plain TCP. In the first 6 to 8 s of each, the servers' cores were nearly full at
half the rate, and the slowest hosts all ended within 50 ms, so they waited for the same few servers. Frames were a sixth
of a window that CPU latency or loss had shrunk, and smaller frames cost more CPU. The ramp equals the time in which the
loss limit grows back from 64 KiB, which points at spurious retransmissions. That cause is inferred, not traced.

Four changes followed together, and were [measured apart](#the-second-version-each-change-by-itself) only later:

- Retransmissions that the receiver reports as duplicates are not loss.
- The window stays at 24 ms of the peak rate unless loss limits it, and a frame is a quarter of it.
- A host's own window no longer cuts frames below 256 KiB.
- Relaying needs a queue of 30 ms instead of 24. With 24, hosts relayed 1.1% of the bytes without need, and with 30, 0.1%.

100 one-core hosts then wrote to 100 servers in 22.3 to 22.7 s (five epochs, 92% of plain TCP), with three copies and a
read p99 of 130 ms. The first version was not run at that size.

The final version ran under the other conditions only with `limited_links.py` on a loaded machine: 12 servers, 60
processes and two epochs per run. Every commit had three copies.

| Condition | Checkpoint, s | Of plain TCP | Repaired batches |
|---|---|---|---|
| 0.3% loss; 6 s nominal | 6.5 | 105% | 0 |
| one host loses 1% | 6.6 | 117% | 0 |
| queues of 100 kB, two runs | 6.6, 6.7 | 99%, **77%** in the worse epoch | 0 |
| one host at 300 Mbit/s | 8.6 | 170% | 70 |
| the same with 10 s nominal, three runs | 11.5, 11.1, 12.3 | 207 to 212% | 106, 0, 57 |

Shallow queues vary: of six runs with earlier versions, four had an epoch at 48 to 84%, and three of those had repairs.
The cause is not known. One run of 0.3.0 reached 93%.

## The second version: each change by itself

Simulated at commit fa71338 with seed 1, by undoing one change at a time. "Model" is `LargeClusterTest` on 10 servers, whose links
need 31.1 s. Simulated nodes have no CPU cost here, so frame sizes stand for it.

| Without | With → without |
|---|---|
| the filter for duplicates. The model then reports one packet of 60 kB for every frame that is 20 ms late. | mean delay 5 ms: 31.1 → 49 s, and frames of 145 → 26 kB; 20 ms: 31.8 → 188 s |
| the window's floor, and frames of a quarter | the same times; frames of 142 → 71 kB in the model, and 132 → 67 kB per wait for credit on clean links |
| the hosts' minimum frame of 256 KiB | the same times; 100 hosts: 94 → 46 kB per wait for credit |
| relaying from 30 ms instead of 24 | clean links: 0 → 9% relayed. It costs a single slow host 7 points in its first epoch (83 against 90%). |

So the first change explains a collapse by itself, and the next two save half of the frames. The first row also shows a remaining
weakness: *true* loss of that size (0.7% of the bytes), with 100 hosts and 5 ms of jitter, would have the same effect.

## Loss that is not the link's

Real TCP. The last column has each change's own gain.

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| queues of 100 kB: a first epoch at 46 to 84%, with repairs | The token bucket's burst set the peak rate to 38 or 56 MB/s on a link of 25. The link never looked full, so its loss was ignored: 16 to 18 MB were retransmitted, against 1 to 5. | the peak comes from whole rounds only | first epochs of 2 s with repairs: 3 of 6 → 0 of 6, and 0 of 18 in further variants |
| the same, simulated with 300 writers: a repair in 3 of 24 seeds | The limit reached the queue's size every 2 s, and a retransmission fell into the same overflow. | four times slower growth at the peak rate | 0 of 24; second epoch 90 to 98% → 98% |
| 1 Gbit/s with 10 ms, simulated: 84 to 93% | The first overflow came while the peak rate lagged, and cut the window below the path's capacity. | the limit stays at 4/3 of that capacity | median of 12 seeds 88 → 92%, worst 84 → 86% |
| one host at 300 Mbit/s on 12 machines: 14.3 s, and the *fast* hosts finished last | That host overflowed its own queue, and its reports cut all servers' windows 100 times per epoch. | a sender that is persistently later than the others does not report | 11.5 to 11.7 s on other machines, with the second change too; simulated first epoch 68 to 93% → 87 to 98% |

The last change probably raised the read p99 beside a slow host, from 126 ms to 258 to 528: that host now keeps its queue full.
Queues of 100 kB together with 10 ms reach 82, 95 and 96% of plain TCP in three epochs of `limited_links.py`. The simulator,
whose senders are not paced, reaches only 64 to 68% of the link there.

These had no effect or a bad one: growth of at most 1.25 while the rate is flat; a tolerance of 2% instead of ignoring loss on a link that is
not full; and cutting from the last round's rate, which kept the window so near the queue's size that the next epoch overflowed (82 to 88%).

## Hosts that are all limited alike

A server cannot tell a queue that all hosts have from its own. But its rate then fluctuates below its peak, so its window
[grows](../measurements/checkpoint-tail.md), and the hosts' queues pass 30 ms. A host also keeps that knowledge between epochs.

| Of one copy's rate, first / second epoch | Before | Now |
|---|---|---|
| simulated, one host at 300 Mbit/s | 32 / 94% | 83 / 98% |
| simulated, three hosts at 120 Mbit/s; 64 KiB | 74 / 91% | 78 / 98% |
| the same with 2 MiB | 60 / 77% | 76 / 82%; 80 to 87% over six seeds |
| `limited_links.py`, three hosts at 120 Mbit/s, three epochs; one copy needs 3.3 s and three 10 s | not measured; 0.3.0: 11.8, 12.4, 11.7 s | 8.5, 5.4, 4.7 s |

- **Large records miss 85%.** A server relays only whole records, so the links carry a third of their load until each host has sent its
  first six, which takes 0.8 of 5 s. Relaying piece by piece would remove that.
- **Real hosts relay only part of the time.** BBR holds much of the queue in the sockets, where some frames pass it. 16 real writers
  at 200 Mbit/s took 3.4 to 4.0 s with records of 64 KiB, against 1.9 to 3.6 s before, and 4.2 to 4.3 s with 2 MiB. Three copies need 4.0 s.
  The probable cause is that a sample of the queue now needs eight frames.
- **Failed: probes.** Relaying the 32nd, 64th, 128th... delayed frame showed the servers a path without the hosts' queues. It gained
  nothing with real TCP, and relayed 1% on clean links.
- **Not built: the kernel's queue length.** With `fq`, pacing holds packets there although the limit is elsewhere.

## What failed

- **Probes.** A server cannot tell its own queue from one that all its senders have. Running one round in 20 at a quarter
  of the window was to show which it is. In a host-limited cluster the estimate kept resetting, and each probe was followed
  by an overshoot. The overdue rule already lets a slow host's queue grow.
- **An overdue time that follows the recent latency.** Eight slow senders raised it to a second, and kept the whole window.
- **Strict priority for lagging connections.** Slow senders are always behind, so a fast job waited for ten seconds.
- **Finish tags in the fair queue.** A frame that was sized for the previous, large window waited behind all small ones.
- **One outbound window for replies and relays.** The peers' queues shrank it, and the read p99 rose to 180 ms.
- **Reporting retransmissions with the next frame.** With 300 writers that frame came 0.5 s later. In the shallow-queue
  test, 7 of 12 seeds had a repair, and 1 of 12 with a report after each acknowledgement.
- **Sending frames that were skipped while they waited.** A resumed server got 4.6 MB that it no longer needed.
- **Counting no backlog behind overdue transfers,** to protect servers with slow senders from a wrong verdict. On a very
  slow link every transfer is overdue too, and six slow-server tests failed.

## Costs and limits

- A frame costs four messages, and pieces cost the server one copy.
- A host cannot see a queue of its own that is shorter than 30 ms, as on very fast links, or that per-flow queueing hides.
- A lossy host can relay up to a quarter of all batches in the simulator, which gains it nothing.
- In the coordinators' gateways, the scheduler replaced a fixed window. The simulated launch of 20,000 direct sessions
  stayed at 1.4 s. With queues of 100 kB it took 2.3, 1.9 and 1.8 s against 1.8, 1.9 and 1.7.
