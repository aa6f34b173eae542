# Threads for large transfers, and one connection per server

**Problem.** On links of 200 Gbit/s, a server must take about 3 GB/s. One event loop took 3.9 GB/s from 16 connections, and 1.5 from 1,600. Each agent thread had
a connection to every server, so a server of the main job had 3,000 to 5,000, and one rank could use only one of those threads.

## Why connections cost so much

We expected cold socket buffers and wake-ups. The profile of `epochstore-server-benchmark` showed something else:

| CPU s/GB of the server | 16 connections | 1,600 |
|---|---|---|
| the kernel's copy | 0.11 | 0.14 |
| two hashes | 0.08 | 0.10 |
| joining pieces | 0 | 0.15 |
| `PieceMemory::admit_waiters`, which read the clock for each waiter | 0 | 0.10 |
| the rest, mostly the messages of four times as many frames | 0.09 | 0.30 |

A sender cut its writes into pieces of a quarter of its own window, and that window follows its rate. A sender that mostly waits for credit thus took its link for a slow
one. It now also accepts the size that the latency of its last large frame proves. The benchmark overstates this cause, since each of its connections has a window of
its own, like a host with one server.

## Options for the threads

| Option | Result |
|---|---|
| each socket lives on one of several event loops | Not built. Every heartbeat and grant would cross threads twice, also on an idle server. |
| the loop receives, and a pool verifies | Not built. The kernel's copy and the decryption stay on the loop, and the hash reads from another core's cache. |
| **the loop lends a socket's `FrameStream` to a pool for one turn** | **Chosen.** Small frames and low rates stay on the loop, and the stream has one owner, so it needs no lock. |
| each server belongs to one agent worker, with its credit window | Not built. A batch's three targets would be on three threads, and its quorum is one decision. |
| **one worker sends all batches, and lends its sockets** | **Chosen.** It reuses the servers' mechanism, and the host gets one window for its link. |

## Each change by itself

Single runs on a 32-core Intel virtual machine. Other work kept 1 to 30 of its cores busy, so CPU times are more reliable than rates.

| One server | 16 connections, GB/s | CPU s/GB; on the loop | 1,600 connections, GB/s | CPU s/GB; on the loop |
|---|---|---|---|---|
| before | 4.0 | 0.25; 0.25 | 1.5 | 0.65; 0.64 |
| threads | 7.1 | 0.35; 0.14 | 1.5 | 0.86; 0.60 |
| and whole frames, 16 requests, one clock reading (30 busy cores) | 6.5 | 0.29; 0.08 | 2.8 | 0.46; 0.22 |
| the same after the writers' and the batch format's changes (10 busy cores) | 15.8 | 0.26; 0.06 | 3.8 | 0.45; 0.20 |

Threads alone gained nothing with 1,600 connections, because the loop joins and verifies pieces. The targets of 5 GB/s and 0.35 s/GB are missed: a connection carries only
12 frames in that run, and its first two still go in pieces, since it knows neither limit yet. Receiving pieces directly into their write's buffer would remove that copy.

## Against 0.8.0

Three alternating runs of `scripts/benchmark/real_size.py` at commit e551c03b, on an idle 32-core AMD EPYC virtual machine. They include that release's changes to the ranks and to reads.
`memcpy` reached 20 to 34 GB/s and plain TCP 19 to 22, so three copies cannot exceed about 7.

| | 0.8.0 | Now | With TLS | Target |
|---|---|---|---|---|
| one server with 1,600 connections, GB/s | 1.73 to 1.95 | 3.3 to 4.0 | 2.3 to 2.6 | 5 |
| eight ranks, random bits, GB/s | 3.30 to 3.73 | 3.95 to 4.54 | 2.7 to 3.1 | 6.6 |
| their servers' CPU, s per stored GB | 0.65 to 0.74 | **0.87 to 0.90** | | 0.35 |
| their agent's CPU, s per user GB | 1.82 to 2.03 | 1.95 to 1.97 | | |
| their own CPU, s per user GB | 0.55 to 0.58 | 0.56 to 0.59 | | |
| the same ranks with 8+2 on ten servers, GB/s | | 5.98 to 6.66 | | 10 |
| ocean state, GB/s | 4.2 to 5.1 | 5.1 to 5.3 | | |
| its restart, GB/s; CPU s/GB | 6.55 to 6.87; 2.68 to 2.76 | 7.7 to 8.1; 2.64 to 2.92 | 6.4 to 7.0 | 14; 1.2 |

Every target is missed, and **the servers of eight ranks use a quarter more CPU**, although they hash once. On the Intel machine, the quietest pair of runs also showed that
(1.11 → 1.35 s per user GB), and a *lower* rate: 6.6 → 4.7 GB/s, or 4.8 for both with 32 servers. A server's profile there is the kernel's copy (32%) and the hash (19%). We suspect that a frame which
takes several turns is hashed outside the cache, that deeper pipelines let the kernel's buffers leave it, and that a turn delays grants, of which a server has only 16 MiB. Smaller windows did not help:
the machine's [memory bandwidth](../measurements/memory-bandwidth.md) is the limit, and the threads wait for it.

## What failed

- **Four credit requests per connection.** With one connection, the two ends took turns instead of overlapping. A sender now keeps up to 16 if the server's window is that large.
- **One connection per server in a small cluster.** Each end of a connection runs on one thread at a time, and every turn waits for two wake-ups. Eight ranks wrote to
  eight servers at 2.6 GB/s through one sender, 3.3 through four and 4.1 through eight, against 3.6 before, in one series on a loaded machine. A host therefore keeps up to 32 connections. Whether 64 are better on an idle machine is open.
- **Choosing the sender by the first process.** Another worker sometimes came first, and had no threads.

## TLS

The cipher takes 18% of a server's time, and OpenSSL's two copies 19%. The second copy writes the payload's buffer, which the kernel does otherwise. Only `read_ahead`
could save the first, and OpenSSL then moves all buffered bytes to the front for each record (`tls_default_read_n`). Without it, each 16 KiB would need two system calls. Both copies stay.
