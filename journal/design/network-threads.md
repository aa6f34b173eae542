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

## What failed

- **Four credit requests per connection.** With one connection, the two ends took turns instead of overlapping. A sender now keeps up to 16 if the server's window is that large.
- **One connection per server in a small cluster.** Each end of a connection runs on one thread at a time, and every turn waits for two wake-ups. With eight servers, it
  reached 74% of the old rate on a loaded machine. A host therefore keeps about 32 connections at least.
- **Choosing the sender by the first process.** Another worker sometimes came first, and had no threads.

## TLS

The cipher takes 18% of a server's time, and OpenSSL's two copies 19%. The second copy writes the payload's buffer, which the kernel does otherwise. Only `read_ahead`
could save the first, and OpenSSL then moves all buffered bytes to the front for each record (`tls_default_read_n`). Without it, each 16 KiB would need two system calls. Both copies stay.
