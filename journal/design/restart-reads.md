# Restart reads

A restart is when the whole machine waits. Its reads were balanced first by servers that declined requests, and now by queues with
the client. This entry replaces the hedge budget of [read-path.md](read-path.md).

## The tail on 400 servers

With declines, a restart on 400 servers took 30 s, of which 14 s were a tail with bursts 5 s apart
([customer-shape.md](../measurements/customer-shape.md#restarts)). The simulator shows such a tail once a few servers are short of CPU. These runs use
`RestartTest` with larger constants: 60 servers at 4 MB/s, of which one has CPU for half of that and one for a fifth, and 400 processes
on 20 hosts, which read 1.5 GB in 50 fields. The links need 6.4 s. Without the two slow servers, declines took 6.9 s.

| With declines, and | Last process, s | Ninth decile, s | Requests |
|---|---|---|---|
| no change | 19.0 | 9.9 | 168,000 |
| a margin of 64 KiB instead of 512 | 25.9 | 9.4 | 179,000 |
| readers that trigger probes | 17.8 | 9.7 | 168,000 |
| hedges whatever the backlog, which was the first guess | 19.2 | 9.5 | 195,000 |
| and any number of them | 17.3 | 7.4 | 758,000 |
| hedges to replicas that had declined the item | 20.4 | 9.8 | 168,000 |
| the last two together | 8.2 | 8.1 | 1,053,000 |

**Two rules caused the tail together.** A server that is short of CPU keeps its queue in its sockets, so it reports a small backlog, and
gets the items that both other replicas have declined. Those replicas counted as tried, so no hedge could go to them, and the backlog
that they had reported suppressed hedges anyway. Each such item waited for `lag_timeout`. No trace of the real run exists, so this is
a cause that fits it, and perhaps not its only one.

Reading the code showed another way to a long tail. If an agent's catalog listing took over 1.2 s, its processes never got it, and looked
up every object by name, each behind the other hosts' reads. That did not occur in the runs above; it has a test of its own.

## Queues with the client

Repairing both rules needed six times the requests, and declines were already half of them. So the choice of the replica now waits
instead. The agent holds all its processes' items, keeps a small window at each server, and lets a server with an empty queue steal.

| Simulated as above | Last process, s | Requests |
|---|---|---|
| all servers healthy; one silent from the start | 6.6; 6.7 | 12,800; 12,500 |
| the two slow servers | 7.1 | 13,000 |
| the same without agents | 7.3; 18.8 with declines | 89,000; 154,000 |

| Change | Gain by itself |
|---|---|
| windows, stealing, and requests for several processes and objects | 19.0 to 9.8 s; 6.9 s once penalized servers may steal too |
| an item is stolen only after the hedge delay | disk bytes per byte of nine ranks: 1.21 to 1.17 on one machine, 1.14 to 1.10 on limited disks; no time |
| a hedge that has become useless is cancelled | `ReadLoadTest`: 9 to 11% of the bytes sent twice, then 3.5% |
| a hedge delay of eight mean deviations instead of four | 3.7 to 1.8%, in 10% more time |
| one hedge at a time after a declined one | without agents, 153,000 declines to 19,000 |
| a listing leaves a straggler after 200 ms instead of 600 | `RestartTest` with a silent server: 87 to 93% of the links |
| one allocation for a call's items, and packed results | client CPU of `keys`: 4.8 to 4.0 s on a loaded machine |

What failed:

- **Avoiding every server that answered late.** At the start all are late, as [read-path.md](read-path.md) had found.
- **Forbidding penalized servers to steal.** Nothing woke them when the penalty ended, and the slow server's queue took 14.8 s.
- **Declining hedges by the link's queue delay.** It halved the duplicates only at a threshold that cost half as much time again.
- **Longer penalties, or a penalty when the original request wins late.** The duplicates did not change.

### On 12 machines

One run per cell, with `tiles`, one of the 12 servers down, and links of 200 Mbit/s. Shares are of the 11 nominal rates. Rows come
from three clusters, whose machines differ. The first row has declines. The last four are at 2005517, and the others at dbcc6e5.

| Writers; GB; payload | Restart, s | Share | Server messages | Server; client CPU, s | Disk bytes per byte |
|---|---|---|---|---|---|
| 600; 1; random, with declines | 4.48 | 81% | 378,000 | 15.9; 20.1 | 1.94 |
| 600; 1; random | 4.42 | 82% | 10,000 | 8.2; 11.6 | 1.78 |
| 600; 3; random | 11.9 | 92% | 21,000 | 16.2; 24.0 | 1.80 |
| 600; 3; ocean | 7.9 | 138% | 18,000 | 19.3; 23.6 | 1.31 |
| 9; 2.8; random | 11.7 | 86% | 15,000 | 8.9; 4.9 | 1.20 |
| 9; 2.8; ocean | 8.4 | 119% | 13,000 | 10.4; 7.0 | 0.83 |
| 9; 2.8; random; unlimited links, disks of 25 MiB/s | 12.2 | 79% of the disks | 14,000 | 9.2; 4.5 | 1.20 |
| 600; 1; the same | 6.7 | 52% of the disks | 13,000 | 8.1; 9.5 | 1.89 |
| 30; 1.8; the same | 7.4 | 85% of the disks | 10,000 | 5.1; 4.9 | 1.16 |
| 30; 2; ocean | 5.4 | 134% | 9,000 | 7.9; 6.2 | 0.77 |
| 600; 3; random | 11.9 | 92% | 20,000 | 15.9; 23.1 | 1.78 |
| 600; 3; ocean | 8.1 | 136% | 16,000 | 19.4; 27.7 | 1.36 |

The rows with 3 GB and 600 writers have the 5 MB per rank of the main job. With 60 readers, the read p99 during checkpoints was 59 ms.

### What is still missed

- **Disks as the limit.** They were busy for 94 to 98% of the time, so the loss is in their bytes. A box needs whole records, and only
  the cache lets its neighbour share them. Nine ranks of unequal size drift further apart than the cache holds. Small records also pay for
  4 KiB alignment and 36 KiB pages.
- **Nine ranks with ocean state.** One host's ranks hold most data, and read alone for the last 2 s. The benchmark verifies each 32 MiB
  before it reads on, so they cannot fill the links.
- **CPU per item.** Messages no longer matter. The servers' profile is flat: 17% `malloc`, 11% first touches of memory, 5% checksums.
- **Small values.** Each key passes through the agent's scheduler, so a `keys` restart on one machine is bound by the agent's threads.
  On a loaded one it took 1.0 to 1.6 s, against 0.65 to 1.1 with declines. `blocks` did not change beyond the noise.
- **Partial overwrites.** After 80 of them a read costs 4 times the CPU of a fresh array once compaction has ended, and 10 to 30 times
  before. The profile is flat, and the disks supply 3.5 bytes per byte. Only rewriting fragmented chunks would help.
- **Scattered readers are unconfirmed.** In five runs on a loaded machine, 256 of them cost 1.1 to 2.1 times the CPU of one, and 1.8 to
  2.4 times that of 16. Their own cost, 14 to 28 s/GB, has not fallen. One reader's was 9 to 17, against 4 to 6 in
  [earlier runs](read-path.md#scattered-restarts-and-partial-overwrites), so the load may flatter the ratio.

## The first design: declines

At commit 57d6a79 a restart used 73% of the links of 12 servers, and gained almost nothing from compression. Of the following decisions,
those on compression still hold.

All runs are on 12 one-core servers with 200 Mbit/s links and three client hosts, one run per cell. 400 processes read 1 GB of
`tiles` in 100 fields, which 600 processes wrote. Shares are of the nominal link rates, with all servers up. The machines'
traffic passes through tunnels on their own cores, and their processors differ by up to a factor of two.

### Causes

- **A record that a reader's box cuts was sent decoded,** with the fill values of the land around it. In another decomposition
  nearly every record is cut.
- **The load was static.** Each group has one preferred replica, and a process with one read per server knows nothing of the
  others' load. The server with the most bytes, or the slowest processor, set the time.
- **Hedges added 5% of requests** to links that were already full.
- **At this size a request has 11 kB,** and costs a server 150 µs, and its tunnel more than that. The slower machines were at
  90 to 100% of their core while their links carried 70%.

### Each change

| Build, each on top of the one before | Random | Ocean | Server messages |
|---|---|---|---|
| 57d6a79 | 73% | 78% | 181,000 |
| busy servers decline; replies are compressed while others wait for the link | 69% | 76% | 220,000 |
| the benchmark reads a rank's arrays with `read_many` | 74% | 107% | 550,000 |
| no backlog limit before a client's first response; one hedge at a time, and none while servers are busy; array records above 512 bytes bypass the page cache | 83% | 116% | 442,000 |
| without that bypass; compression goes on for a second | 83% | 107% | 458,000 |

Nine ranks with 220 MB each in 20 fields restart at 90% (random) and 125% (ocean) with the last build.

**The first step gained nothing by itself.** With one read at a time per process, the servers' processors were the limit, so no
reply waited for the link and none was compressed. Concurrent reads let the event loops batch their work.

### Decisions

- **A request states the largest backlog that it accepts:** an eighth above the average that the client has seen, plus its own
  size and 512 KiB. A declined item tries the other replicas with the decliner's backlog as its limit, and then takes the smallest. The
  margin keeps most reads on the preferred replica, whose cache the neighbouring boxes share.
- **A hedge is the same request with the limit "idle".** That removed the hedge budget and its three constants.
- **The server compresses the whole reply again,** which also omits fill values. It does so only while its link is the limit, so
  a server on a fast link spends no CPU on it.
- **Sending the stored blocks that a box touches was not built.** A block of 16 KiB holds about 22 rows of 720 bytes, and a box
  that cuts the rows needs every block of its levels. A record is cut by 2.2 boxes, so that would send more than the ratio of
  1.5 saves [calculated].

### What failed

- **A limit of zero for a client without an estimate.** Every request of the first burst was declined twice.
- **Hedging every late request,** on the assumption that declines are free. They doubled the messages.
- **Compressing only while a reply waits.** Compression empties that queue, so 60% of the replies in `ReadLoadTest` went
  uncompressed on a full link.
- **Bypassing the 36 KiB pages for small array records.** It read 14 to 17% fewer disk bytes in 7 to 18% more requests, with no clear
  change in time, and repeated reads of small records lost their cache. Disk bytes stay near twice the user bytes at this size.
- **Retrying deferred reads by a timer alone.** Its delay doubled although other reads were being served, so 120 small reads
  from servers with little memory took 14.7 simulated seconds, and one simulator seed missed its progress limit. Each served item
  now releases a deferred one, and they take under a second.
- **A margin of 64 KiB on 400 servers.** Their saturated event loops admitted requests in bursts, which looked like backlogs. A third of
  all requests were declined (3.65 million), and for the first 6 s of a 15.7 s restart the servers sent 5 to 13 MB/s at full CPU.
