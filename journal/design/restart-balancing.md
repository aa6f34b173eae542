# Moving a restart's work away from slow servers

A count of late owners used to decide whether a client decoded. Three slow servers therefore caused a tail, and a wrong verdict of "no overload" caused
[a collapse](../bugs/client/coded-restart-waits-for-slow-servers.md). Each decision now compares a server with the members that would take its work.
[The manual](../../docs/internals/erasure-coding.md#reads) has the rules.

## Where to decode

These are calculations. Only the first option is built.

| Extra bytes on the servers' links per decoded byte, with 8+2 | Same decomposition | The benchmark's |
|---|---|---|
| on a member, whose cache all readers share | 7 | 7, and up to 1.5 times that where the owner has already served part of a record |
| in the reader's agent | 0 | 9.6 |

An agent needs whole fragments, since they are compressed and checksummed separately. In the benchmark [2.2 boxes](read-path.md#problem) cut each record, and they are on different hosts, so the agent would
receive 2.2 times the bytes of all k fragments. It would also need the servers' visibility rules. For restarts in the writers' decomposition it is the better option, and remains to be built.

## Simulated figures

60 servers in 20 racks, and 441 processes on 12 hosts, which read 470 MB of 8+2 in another decomposition. The links need 10 s. A server's bytes take half of its core, and each frame and system call 0.4 ms.
Slow servers have two to five times those costs. The smallest window and request were divided by four, so that a host still sends each server ten requests. One seed each.

| Seconds; fetched bytes per byte | Healthy | 3 slow | 6 slow | A rack down | Both, with 6 slow |
|---|---|---|---|---|---|
| before | 12.5; 0 | | 28.7; 0.16 | 22.4; 0.42 | 66.8; 0.71 |
| idle members take chunks from the longest queue, as hedges | 12.0; 0.02 | | 22.4; 0.29 | 21.9; 0.47 | 54.0; 0.85 |
| and early moves, by the rates that the client measures (dropped) | 14.9; 0.19 | 18.9; 0.45 | 26.6; 0.63 | 24.0; 0.62 | |
| early moves by the rates that servers state, no decoding on slow servers, and `slow_slot` | 12.0; 0.02 | 14.4; 0.18 | 17.2; 0.30 | 22.6; 0.44 | 39.6; 0.65 |

The last row's three changes were not measured apart, and it had a threshold of two thirds of the median rate. Three copies with six slow servers took 12.8 s before, and 13.2 s with the second row.

## Real processes

| Seconds | Before | After |
|---|---|---|
| 48 servers at 25 Mbit/s, five of them at 5; eight readers | 35 | 23.6; 28.8 with idle members only |
| 40 servers that share 0.6 cores | 221 | 30 |
| one reader at 100 Mbit/s, and 400 servers; its link needs 24 s | 47, for 583 MB | 30, for 375 MB |

On 100 one-core machines with 5,000 processes and 25 GB, where the links need 10 s. Each row had other machines, and those of the last were good ones.

| Restart, s | 100 fields | 5 fields | Three copies |
|---|---|---|---|
| before | 24 | 28 | |
| idle members only | [38.5](../bugs/client/balancing-saturates-the-agent.md) | 16.3 | |
| all changes, with the threshold of two thirds | 19.1 | 14.2 | 12.8 |

In the last run, the read p99 beside a checkpoint was 188 ms. Requests of up to 64 KiB for cells are now hedged as early as those for copies, instead of four times later.

## At full size

On 400 machines with 20,000 processes and 100 GB, that version took 19.1 s with 5 fields, but **51.8 s with 100 fields,** against 25 to 35 s before.
The clients moved 413,000 items of about 10 kB and abandoned 3,690 requests. The servers handled 32 million messages, and over 330 of them were short of CPU for 16 s.
A small item's decoding thus cost about 20 times its normal read, mostly per packet. In the last 14 s, two slow servers were still sending fragments that decoders had requested.

These changes followed together, and cut the first row of the real processes from 23.6 to 18.0 s:

- Items below 32 KiB move only as hedges to idle members, and not from an owner that states a normal rate.
- A slow member does not count as a source, and a decoder asks `slow_slot` only after 1 s.
- An owner's request is abandoned after 30 s instead of 5, since that sends its whole queue to decoders.

The simulated table predates them. One run each, on the same 400 machines, of which two client hosts were short of CPU:

| Restart, s | 100 fields | 5 fields | Three copies |
|---|---|---|---|
| 0.9.0 | 33.0 | | 14.2 |
| with these changes | 33.9; 21.2 without those two hosts | 19.8 | 14.3 |
| and small queued items never move | 46.2 | | |
| **and large items too move only to idle members** | | 17.9, with 15% less server CPU | |

**Early moves are therefore deleted;** commit 963bd3ba has them. Without them, the first row of the real processes takes 18.6 s. The rule that a backlog above `lag_timeout` always moves came after these runs.

**The target of 14 s is missed.** With 100 fields, the links carried 2 to 7 GB/s in the first 4 s, while the servers were cold, and then 8.5 to 9 of their 10 until 12 s. The next 6 s went to the slow servers' last 5 GB,
for which the others exchanged up to 1.5 GB/s in small requests. A restart with a rack down was not run on these machines.

## What failed

- **Moving cells unconditionally to members that look idle.** With one request per host and server, a member that has answered looks idle, but is busy with other hosts. A healthy simulated restart took 21.4 s instead of 14.1.
  Such moves are now hedges, which the member declines, and abandoning a request needs later responses as proof.
- **Rates that the client measures.** A host's share of a server doubles when other hosts finish there, so healthy servers looked slow. A server's total rate does not vary that way.
- **Bypassing a silent server that has an abandoned request.** Starved servers are silent half of the time, and an abandoned catalog lookup then sent all their cells to decoders. The restart still collapsed.
- **An inbound window that settles where a third of the requests meet a silence.** The link then overflowed constantly: 414 MB instead of 375.
- **Latency as that window's signal** was not built. A slow server's link or queue has the same latency as the client's own link, but only the latter delays pings.
- **Sending all cells in one order of chunks** was meant to let the readers of a record share its disk read. It saves only about a fifth of the disk requests in the benchmark, whose neighbouring ranks are on different hosts.
  It stays, since all hosts then also move the same chunks first, and share their decoding.

## What remains

- **Clients with [one request per server](../bugs/client/coded-restart-waits-for-slow-servers.md)** still wait for the slow ones.
- **A rack down, together with slow servers.** A group can leave out only two members. With 10% of the servers slow, about 30% of a slow server's groups have a dead member and another slow one, so it must serve those.
- **Small items gain little,** since each needs k requests between servers. Decoders would have to batch their fetches across groups, or decode a chunk once for all hosts.
- A hung disk whose group stays busy with other clients holds a client's requests for up to 30 s, instead of 5 s.
