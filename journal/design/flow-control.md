# Flow control by the link

## Problem

A server granted 16 MiB of credit whatever its link carried, and every connection could send 32 KiB without credit. At
200 Mbit/s that is a queue of 0.67 s, above `suspect_timeout`. The cluster suspected itself, expired credit that was in
transit, and repaired batches over the same links.

Unless stated, figures are single runs on separate virtual machines: 12 one-core servers at 200 Mbit/s, 600 processes on
three hosts, `tiles` with 100 fields, and epochs that plain TCP moves in 10.0 s. Traffic passes through tunnels that use the
machines' cores, and machines differ by up to a factor of two.

## Each change

Each row also contains the rows above it. Other work of the same period is named where it matters.

| Change | Checkpoints, s | Commit, s | Read p99, ms | Repaired batches |
|---|---|---|---|---|
| none | 21.2, 14.4 | 2.3, 0.8 | 830 | 67,372 |
| credit within rate x 25 ms; uncredited bytes shared by all connections | 13.9, 13.0 | 0.5, 0.4 | 88 | 2,807 |
| a wait for credit is no [lag](slow-servers.md); also free declarations | 13.4, 11.0, 11.0 | 0.06 | 104 | 0 |
| the per-host agent, with the loss and jitter rules below | 10.8, 10.7, 10.9 | 0.06 | 61 | 0 |

The busiest server gets 5% more than the mean, so its link needs 10.6 s.

**Shallow queues.** 25 ms do not fit a queue of 100 kB. A late transfer cannot be the signal, since a sender without a
processor is late too. The receiver instead reads the socket's count of packets that arrived out of order.

| 100 kB queues | Share of the links | Repaired | Read p99, ms |
|---|---|---|---|
| simulated, 300 writers: no loss signal, 128 KiB at least | 73% | 278 | 225 |
| the same with the signal and 64 KiB | 97% | 0 | 10 |
| network namespaces on 4 cores, 6 servers, 60 processes: no signal | 85% | 3,076 | 18 |
| with the signal | 89% | 0 | 22 |
| with the signal and a minimum of 128 KiB | 93% | 70 | 25 |

The larger minimum lost packets in a hundred times as many grants, so 64 KiB stayed. The namespace runs halved the target
at each loss and recovered in 7 s. It now falls by a third and recovers in 2 s, which was only simulated.

**Late senders.** With 12 servers and 50 processes on one 4-core machine, senders wait for a processor for longer than
the window lasts. Means of six alternating runs, with a target of 20 ms:

| Loopback, MB/s | First series | Second series | Read p99, ms |
|---|---|---|---|
| commit b2f0ae5 | 801 | | 95-136 |
| credit limited by memory only | 873 | 906 | 66-144 |
| the window | 806 | 751, with one run at 451 | 49-115 |
| the window, growing while the fastest transfer sees no queue | | 838 | 59-79 |

So the window still costs 8% there. On separate machines with unlimited links and 24 processes, 1.5 GB take 3.6 to 4.0 s
against 3.4 to 3.6 s with b2f0ae5 (three runs against one), and the read p99 falls from 230 to 65 ms.

**Order of grants.** On 100 servers, every link was full for 29.5 s and then carried 3 MB/s for 4 to 8 s, as did plain TCP.
That is the rate of one client host. With equal turns, a host whose requests return later gets fewer of them. Serving the
connection with the fewest granted bytes first, with up to twice the usual grant, changed 38.6, 34.9 and 33.3 s to 32.0 and
31.9 s, and the read p99 from 125 to 93 ms. The machines were warm in the second run, which also helped its first epoch.

**Restart.** Simulated, 100 readers, one of six servers down, deep queues; 75 MB are needed:

| Change | Share of the links | Hedges | MB sent |
|---|---|---|---|
| none | 75-77% | 351-381 | 97-101 |
| a window for read replies | 79% | 100 | 83 |
| hedges cost one unit per 64 KiB | 87% | 100 | 80 |

Answers to pings had queued behind the replies, so readers took live servers for silent and asked others as well.

**Pings.** A server now allows 1,000 a second, not 20,000. With 1,500 simulated writers that wait for credit on links of
100 Mbit/s, the share rose from 94 to 97%.

**A slow client link.** One of three simulated hosts has 40 Mbit/s for 24 servers, and needs 15 s. The sum of its grants made all
servers look silent, so it resent 651 batches through relays and took 20.8 s. Shrinking its requests when an acknowledgement
takes over 200 ms brings that below 16.7 s. This came after the runs on separate machines.

## 400 servers

20,000 processes on 100 hosts, epochs of 100 GB; plain TCP took 31.8 s. One set of machines ran all rows.

| Pings per coordinator and second | Launch, s | Checkpoints, s | Commits, s | Copies | Repaired | Elections |
|---|---|---|---|---|---|---|
| 10,000 | 30.9 | 39.8, 38.4, 38.2 | 6.2, 4.4, 5.6 | 3 | 25,677 | 1 |
| 10,000; `ocean` | 15.9 | 27.4, 25.0 | 3.9, 3.4 | 3 | 0 | 0 |
| 10,000; `restart` | 24.1 | 23.1, 20.3 | 4.3, 2.7 | 2 | 1,353 | 0 |
| 2,000 | 9.2 | 54.7, 34.6, 35.1 | 4.4, 1.3, 1.8 | 2 | 19,003 | 0 |
| 2,000 | 10.8 | 39.0, 34.7, 36.0 | 2.0, 2.1, 3.5 | 3 | 0 | 1 |

The bottleneck moved to the coordinators' packet rate. With 10,000 pings, the leader's two cores were 1.5% idle: the
hypervisor took 30% of them, and the tunnel used more than the coordinator, whose own profile was flat. Round trips between
coordinators took 60 to 120 ms instead of 3. Fewer pings have a price: in the simulation of 20,000 processes, a commit with a
paused coordinator now takes 2.2 s instead of about 1.4. Every process still has its own session and a heartbeat each second.
Carrying those through the host's agent would divide the packets by up to 200, and is the next step.

In the epoch of 54.7 s, a sampled server received 25 MB/s for 32 s, and then at most 1 MB/s. A slow client host is the
likely cause, but none was identified. The leader found 62 servers [slow](slow-servers.md), nearly all during that tail.

In the table of faults on 12 servers, five cells take one of their samples from an earlier run near commit 5effeea, because the injector
failed before the last repeat had ended.

## What failed

- **A target of 20 ms.** Without the agent, checkpoints took 11.7 to 13.2 s against 11.0 to 12.0. One machine was short of
  CPU, and took 17 to 21 MB/s.
- **Avoiding replicas with above-average latency** in a restart: 5.49 s against 5.46, and the busiest server sent more.
- **Counting a server as saturated only while requests wait.** Three agents never wait, because each asks again only after
  its last frame. Bytes in transit count too.

## Not built

- **A window for a client host's own link.** With three hosts that limit 24 simulated servers, their links are 94% busy,
  because overdue grants leave the servers' windows. A reader on such a host sees a p99 of 150 ms. A window of 25 ms there would
  measure the servers' queues too, and hosts that compete could drive each other to the minimum.
- **Grants inside acknowledgements.** A credit request already shares the packet of the frame before it.
- **Splitting a batch** across grants. It would bound the queue for records of many megabytes.
