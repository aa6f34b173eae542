# Restart reads

A restart is when the whole machine waits. At commit 57d6a79 it used 73% of the links of 12 servers, and gained almost nothing
from compression. This entry replaces the hedge budget of [read-path.md](read-path.md).

All runs are on 12 one-core servers with 200 Mbit/s links and three client hosts, one run per cell. 400 processes read 1 GB of
`tiles` in 100 fields, which 600 processes wrote. Shares are of the nominal link rates, with all servers up. The machines'
traffic passes through tunnels on their own cores, and their processors differ by up to a factor of two.

## Causes

- **A record that a reader's box cuts was sent decoded,** with the fill values of the land around it. In another decomposition
  nearly every record is cut.
- **The load was static.** Each group has one preferred replica, and a process with one read per server knows nothing of the
  others' load. The server with the most bytes, or the slowest processor, set the time.
- **Hedges added 5% of requests** to links that were already full.
- **At this size a request has 11 kB,** and costs a server 150 µs, and its tunnel more than that. The slower machines were at
  90 to 100% of their core while their links carried 70%.

## Each change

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

## Decisions

- **A request states the largest backlog that it accepts:** an eighth above the average that the client has seen, plus its own
  size and 512 KiB. A declined item tries the other replicas with the decliner's backlog as its limit, and then takes the smallest. The
  margin keeps most reads on the preferred replica, whose cache the neighbouring boxes share.
- **A hedge is the same request with the limit "idle".** That removed the hedge budget and its three constants.
- **The server compresses the whole reply again,** which also omits fill values. It does so only while its link is the limit, so
  a server on a fast link spends no CPU on it.
- **Sending the stored blocks that a box touches was not built.** A block of 16 KiB holds about 22 rows of 720 bytes, and a box
  that cuts the rows needs every block of its levels. A record is cut by 2.2 boxes, so that would send more than the ratio of
  1.5 saves [calculated].

## What failed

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
