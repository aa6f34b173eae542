# Reads of coded containers

A coded record is spread over k servers, so a read could cost k requests, an extra round trip, or k times the bytes. The goals were a restart
within 1.1 times that of three copies, or 1.4 (4+2) and 1.8 times (8+2) with one of 12 servers down, and a read p99 within 1.5 and 2 times.
[The manual](../../docs/internals/erasure-coding.md#reads) describes the result. [Later rules](restart-balancing.md) have replaced the counts of late owners below.

## One path

The client divides a region by cells, and three-way replication is the case of one data fragment. Two choices were made without building the other:

- **The caller's thread joins all k results before it decodes.** It then writes the caller's array in order, from k streams of one block each.
  Decoding each result by itself would touch every cache line at a row's ends twice, and expand the region's runs k times.
- **A large value of unknown size takes two round trips,** the first for its size. A member that fetched the cells would need two as well, and every byte would cross two links.

## A server is down

These are runs of `CodedRestartTest`: 12 servers at 1 MB/s, and 32 processes on 4 hosts, which read 77 MB in another decomposition.
Three copies take 6.8 s, and 7.2 s with a server down. The least that the members must fetch is 19 MB with 4+2, and 45 MB with 8+2.

| Each on top of the one before | 4+2: s; fetched MB | 8+2 |
|---|---|---|
| first version | 15.9; 39 | 31.1; 150 |
| fragments wait for the outbound link's scheduler, like replies to clients | 12.4; 22 | 21.6; 92 |
| a silent peer gets `lag_timeout`; degraded items count k times, are not hedged, and earn their server no penalty | 11.2; 19 | 13.5; 45 |
| degraded items have their own queue and window | 10.6; 22 | 12.7; 45 |

**The first version fed on itself.** Unscheduled fragments filled the links, so live peers seemed silent. A member that waited for fragments seemed slow,
so its own cells went to others, which fetched more. Over seven seeds, the final version takes 10.1 to 11.9 s with 4+2, and 12.5 to 13.1 s with 8+2, or once 15.9 s.
The medians are 1.5 and 1.75 times three copies, so 4+2 misses its goal. With four hosts, a server's link is idle whenever each host's one request waits for something else.

What failed:

- **Separate requests for degraded items, within one window.** They took 13.9 and 17.7 s, because a waiting degraded request closed the window for the server's own cells.
- **Leaving the fragments out of the inbound scheduler.** It changed nothing.
- **Letting an idle parity member steal from any owner.** It gained nothing reliably with slow servers, and cost a healthy 4+2 restart 8%.
- **Leaving an owner after one lost hedge,** as with three copies. At the start of a restart all servers are late: healthy 4+2 restarts took 6.8 to 12.8 s,
  depending on the seed. Cells now leave only at the highest penalty, and take 6.8 to 7.5 s. With 8+2 they take 6.7 s. That costs time if a disk hangs.

## Slow and hung servers

In both cases below, the members that decode also fetched from the slow server, and waited for it. Median seconds of seven seeds, simulated as above:

| | Hung disk: 4+2 | 8+2 | Two servers with CPU for a half and a fifth of their links: 4+2 | 8+2 | Healthy 4+2: fetched MB |
|---|---|---|---|---|---|
| three copies | 7.5 | | 7.9 | | |
| before | 19.1 | 15.2 | 16.4 | 20.3 | 4.7 |
| **all three changes** | 10.7 | 12.6 | 12.9 | 16.6 | 3.3 |
| without hedged fetches: a load asks further members once one that it asked is late | 15.2 | 15.3 | 15.5 | 20.5 | 2.6 |
| without avoiding an owner until it answers its abandoned request | 10.8, once 17.4 | 13.0 | 13.8 | 16.5 | 3.3 |
| without the rule that cells are hedged only while at most two owners are late | 10.5 | 12.6 | 13.3 | 16.7 | 6.7 |

A hung disk now costs as much as a dead server. Hedged fetches add 7% of fetched bytes when a server is down, and up to 0.2 s.
Skipping the requests for plain data while no member lacked its fragment gained nothing, and was dropped.

- **A dead server's cost is at its bound.** The links carry 96 MB with 4+2, and 122 MB with 8+2. At the 94% that three copies reach, that takes 1.38 and 1.76 times their healthy restart.
  Only a client that decodes would move fewer bytes, and it would need whole fragments of every record in a chunk.
- **A healthy 4+2 restart fetches up to 12% more bytes in this test,** whose limit is 15%. At 1 MB/s one reply takes 0.2 s, so the first replies to four hosts can make a live owner
  silent for `suspect_timeout`, and its cells go to other members.

## The restart on 400 machines

With 8+2 and fragments of 4 kB, it took 25.6 s, against 11.3 to 14.8 s with three copies. Every server was busy, with 5.7 million requests of 17 kB, and with 675 GB from the disks for 100 GB.

**The small requests were a symptom of a few slow machines.** A process ran 32 of its 100 reads at a time, and each read needs about 20 servers. So a new read started whenever a slow server
had answered, and reached each other server as a request of its own. Those servers stayed busy without being the limit. Simulated with 8+2 on 60 servers at 1 MB/s, of which two have CPU for 50% and 40% of that,
and 90 processes on 3 hosts that read 100 fields. Without slow servers it takes 9.7 s and 6,400 requests. The simulation charges nothing per request.

| Each on top of the one before; two or three seeds | Seconds | Requests |
|---|---|---|
| 32 concurrent reads | 13.3 to 13.9 | 13,000 to 20,000 |
| 128 | 14.7 to 15.8 | 6,700 |
| an owner steals its cells back | 13.6 to 14.6 | 6,600 |
| an idle parity member steals from a queue of k times the mean | 13.0 to 13.4 | 6,700 |

- One late request had moved an owner's whole queue to other members for good, so a server at half speed then idled. Stealing back also halves the fetches of a healthy 4+2 restart.
- With 32 concurrent reads, the parity member's stealing gained nothing on 12, 60 or 150 servers. It costs a healthy restart up to 4%.

**The disk bytes came from pages.** A record of up to 4 KiB was read with its 36 KiB page. A page has records of one group and of any field, which a restart needs long after the cache has dropped it.
In a segment that exceeds the cache, records above 1 KiB are now read alone, and a cut one is cached as a copy until it is used up. With 40 real servers, 2 GB and the same ratio of data to memory, the disks supply 6.9 instead of 15.6 GB,
and the servers use 35 instead of 41 to 44 s of CPU (three copies: 10 s). The 600,000 disk reads remain, about one per fragment: a server would have to reorder seconds of writes to make neighbours adjacent.
The rest of the profile is flat. Records of the real size have fragments of 240 kB, and none of these costs.

## A collapse under overload

At 4a22e362, on 400 machines of which 15% were short of CPU, the restart moved three quarters of its bytes in 18 s, and then took 115 s in all. The clients abandoned 420,000 of 1.5 million requests,
and the servers handled 89 million messages, mostly fetches.

**Degraded reads fed on themselves.** An owner that was silent for `suspect_timeout`, or had a long queue, lost its cells to members that decode them. Each such item makes k fetches, also from the slow servers, which silenced more of them.
The earlier simulations missed it: they had two slow servers, and charged nothing per message.

| `CodedRestartTest` with 8+2, 40 servers, 8 hosts and 307 MB; 0.4 ms per frame and system call, 450 ns per byte, and four times that on six servers | Seconds | Degraded items | Abandoned requests | Fetched MB |
|---|---|---|---|---|
| before | 59.7 | 17,975 | 2,305 | 336 |
| after | 24.6 | 1,735 | 39 | 43 |

The two changes were not measured separately:

- **While the owners of more than two failure domains are late, cells leave only an owner that is down,** or that has not answered for `peer_call`. Hedges already had such a rule. The first version counted servers, as hedges do. One silent rack then counted as overload, and stalled reads for 10 to 12 s instead of 0.8 s (`RackCodedReadTest`).
- **The parity member no longer steals.** With many slow servers every remaining queue is k times the mean. This gives up its 5% in the table above.

Without the slow servers, the same shape takes 9.4 s instead of 10.1. With two servers down it takes 16.8 instead of 18.1, and 15.5 instead of 14.9 if they fail during the restart.
**Two servers down and six slow ones still take 69.6 s:** the necessary fetches also load the slow servers, and 684 requests are abandoned. The earlier code was not run to its end there. Each figure is one seed.

## A rule that the model corrected

A member asks its peers for plain data at its replica's last installed epoch, which need not be retained. Serving any epoch that the peer has also installed last
seemed safe, since aggregation preserves that view. Spin found otherwise: a transfer can omit a record that was dead by its end, so the
target's last view lacks it. The peer therefore answers only from a view that equals a retained one (`WITHOUT_RETAINED_PLAIN_VIEW` in `spec/coded_aggregation.pml`).

## Real processes

One run each, on a 32-core VM with a load of 100 to 300. The first three rows are `limited_links.py --server-mbit 100 --nominal-seconds 6 --writers 120 --writer-processes 120 --fields 20 --readers 20`,
whose restart has another decomposition. The last is `epochstore-bench checkpoint --servers 12 --writers 24 --writer-processes 24 --epochs 1 --epoch-bytes 1000000000 --readers 0` on tmpfs.

| | Three copies | 4+2 | 8+2 |
|---|---|---|---|
| restart, s | 2.18 | 2.35 | 2.43 |
| read p99 during checkpoints, ms, of 539, 267 and 220 reads | 104 | 128 | 162 |
| servers' CPU in that restart, s/GB | 6.0 | 10.2 | 13.2 |
| unlimited links, and one server down: restart, s; servers' CPU, s/GB | 0.62; 3.8 | 1.41; 12.3 | 1.93; 19.8 |

**With small records, the servers' CPU is the cost of coding.** Each of k owners looks up the chunk, expands its records' runs and reads a few kilobytes from its disk. The profile of the last
cell is flat: `malloc` 16%, index decoding 6%, regions 6%. Its 348,000 messages are mostly fetches, which share a request only within one group.
