# 20,000 processes on 400 servers

Two clusters of 505 machines ran the main job while 0.4.0 was written. [scaling.md](../../docs/reference/scaling.md#separate-machines) has the
shape and the second run's figures. Each cell is one run with random bits, and the two clusters had different machines.

| | 0.3.0 | 41ea6a6 | e56952a | Target |
|---|---|---|---|---|
| launch, s | 9 to 13 | 2.9 | 2.9 | 5 |
| checkpoint, share of plain TCP | 83 to 89% | 69% (65 to 82) | 83% (80 to 86) | 90%; worst 80% |
| commit, s | 1.2 to 4.7 | 0.25, 0.30, 4.5 | 0.15, 0.16, 0.32 | 0.25 |
| epochs with two copies; repaired batches | in one run of four | 2 of 3; 35,198 | 0 of 3; 0 | none |
| relayed bytes, of 900 GB | 0 | 24 GB | 13 GB | 0 |
| read p99, ms | 112 to 126 | 120 | 99 | 100 |
| restart, s | 17.6 | 15.7 | 30.2 | 11.8 |

## Checkpoints

Sessions through the agent and servers that report on change removed the launch and commit times. The first link scheduler lost more
than that ([link-scheduler.md](../design/link-scheduler.md#the-first-version-failed-on-400-servers)), although 12 servers had shown no loss.

At e56952a, the sampled host sends at its full share from the second or third second on. **The time is now lost in the tail:** the median
rank finishes after 25 to 29 s and the last after 37 to 39, and that host's rate falls over the last 4 to 10 s. Hosts also still relay 1.4% of
the bytes without need. Uneven placement explains about 5% at this size. The rest was not profiled; [checkpoint-tail.md](checkpoint-tail.md) has a model of it.

## Restarts

Both runs were bound by the servers' cores for their first 16 s: 7 million disk requests and 21 million messages for replies of
15 kB. Raising the margin for declines from 64 to 512 KiB only cut them from 3.65 to 2.98 million.

The second run then had a tail of 14 s, and its ocean restart one of 10 s. The five sampled hosts and 40 sampled servers were idle in it.
The coordinators saw small bursts about 5 s apart, which is `lag_timeout`. That suggests reads that waited at a few servers until they
counted as stuck. A client whose only responses come from a server with a backlog sends no hedge, so it would not notice that the other
replicas are idle. **This is a guess; no trace confirms it.** The first run had no such tail. It also had other machines, an earlier
link scheduler, and readers that made the leader probe silent servers. The simulator later showed that the guess was
[half of the cause](../design/restart-reads.md#the-tail-on-400-servers).

## Deferred replication

An epoch took 119% of the three-copy rate, against 133 to 140% on 12 servers, and its third copy 22 s against 10 s for its bytes. With a
server killed 8 s after the last join it took 42% longer. The leader then also judged four other servers slow.

## Figures of 0.3.0

Every server has a virtual machine with one core and a link limited to 200 Mbit/s. Each client host has 4 cores and 200
processes of one rank. The five coordinators have two cores each, or one beside 12 servers. Traffic passes through tunnels
that use the same cores, and machines differ by up to a factor of two. The runs use default settings, `tiles` with 100
fields, and [this command](../../docs/reference/benchmark.md#several-hosts). Figures are ranges over all epochs.

| Servers; processes; readers | 12; 600; 9 | 100; 5,000; 75 | 400; 20,000; 300 |
|---|---|---|---|
| nearest commit | 5effeea | 175c4cb | a4ee39a |
| runs x epochs; GB per epoch | 1 x 3; 1 | 1 x 2; 25 | 2 x 3; 100 |
| launch, s | 0.5 | 1.4 | 9.2, 10.8 |
| checkpoint, s | 10.7 to 10.9 | 31.9 to 32.0 | median 35.5; 34.6 to 54.7 |
| plain TCP, in an earlier run on the same machines, s | 10.0 | 33.9 | 31.8 |
| share of that link roofline | 92 to 94% | 106% | median 89%; 58 to 92% |
| commit, s | 0.05 to 0.06 | 0.16 to 0.18 | 1.3 to 4.4 |
| read p99, ms | 61 | 93 | 126, 119 |
| fewest copies; repaired batches; elections | 3; 0; 0 | 3; 0; 0 | 2; 19,003; 0 and 3; 0; 1 |
| restart with all servers up, s | 4.2 | 12.9, earlier run | 17.6, earlier run |
| its share of the nominal link rates | 80% | 78% | 57% |

With 20,000 processes the coordinators' machines limit launch and commit, so give them more than two cores. The epoch of
54.7 s ended with a long tail at a low rate ([journal](../design/flow-control.md#400-servers)).

With compressible state on 400 servers, near commit 175c4cb, two epochs each took 27.4 and 25.0 s for `ocean` (ratio 1.51;
116 and 127% of the roofline), and 23.1 and 20.3 s for `restart` (2.16; 138 and 157%). One of the four had two copies.

### Faults

No epoch aborted. On 12 servers, near commit adb9687, this is the time added to a checkpoint of 3.4 s, as the median
(worst) of five:

| Seconds | Server | Leader | Follower |
|---|---|---|---|
| killed during the writes | 0.00 (0.03) | 0.01 (0.11) | 0.26 (0.51) |
| paused during the writes | 0.07 (0.18) | 0.01 (0.06) | 0.43 (0.50) |
| killed as the last tenth of the ranks finishes | -0.01 (0.30) | 0.53 (0.58) | 0.38 (0.55) |
| paused then | 0.59 (0.63) | 0.58 (0.67) | 0.57 (0.84) |

- The follower's epochs include a server's catch-up from the fault before, and mostly had two copies.
- One of 12 servers at a quarter of the rate adds 3% in the median of five epochs, and 14% at most.
- With 15 partitions of single nodes in 48 back-to-back epochs of 4.5 s, the worst took 6.5 s. A server that was cut off for
  5 of every 36 s never caught up, since its link was never idle, and its catch-up added about 10% to each epoch.

On 400 servers with 20,000 processes, epochs of 33 GB took 14.2 to 16.5 s. One fault each gave:

| Fault | Checkpoint, s |
|---|---|
| a server paused during the writes | 16.4 |
| a follower killed; paused during the writes | 18.3; 21.8 |
| the leader killed; paused during the seal | 21.1; 20.3 |
