# Who may hold the memory for pieces

A record that travels in pieces reserves its size until its last piece has arrived. The first design had two first-in,
first-out budgets, and moved a sender to the second once its frames had been 72 ms late for `suspect_timeout`. That was
enough for the table's slow job, whose 8 processes with 4 MiB records fit into the memory. A review tried more.

All figures are simulated, with seed 1: three servers at 1 Gbit/s, a checkpoint of 100 MB from three hosts, and
another job on one host, with one connection per process, which starts 1 s earlier.

| Other job | Alone | By latency | By time without a pending request | By rate, with probes |
|---|---|---|---|---|
| 8 x 4 MiB at 50 Mbit/s | 0.82 s | 0.99 s | 0.99 s | 0.99 s |
| 64 x 4 MiB at 50 Mbit/s | 0.82 s | 18 s | 105 s | 2.4 s |
| the same, started 6 s earlier | 0.82 s | | 339 s | 1.2 s |
| 64 x 16 MiB at 100 Mbit/s | 0.82 s | 108 s | 131 s | 0.89 s |
| 16 x 4 MiB at 20 Mbit/s; the checkpoint's hosts have 200 Mbit/s | 3.3 s | 75 s | 3.2 s | 3.2 s |
| 64 x 16 MiB, paused; all links have 10 Gbit/s or more | 0.09 s | 8.1 s | 8.1 s | 0.68 s |

**Latency does not identify a slow sender.** While only slow senders transmit, the server's window shrinks to their rate,
and their frames are no longer late. And every host whose own link is the limit is late, so it queued behind hosts that
were a hundred times slower.

**Failed: the time in which a sender has no request pending at the server.** For the same reason, it stayed near zero:
at the smallest window, slow senders wait for grants too. The server cannot tell whose link is the limit until a faster
sender has transmitted.

**Chosen: bytes per time with an outstanding grant, relative to the fastest sender that holds or awaits memory.** A new
connection has no rate. Taking it for fast would let each one evict healthy writes, and taking it for slow would stall a new
job. So while the memory is full, its first piece is granted without memory, measured and dropped. After a holder has stalled,
the waiters that still find no room are probed likewise, which removes a paused job from the queue.

**Cost.** Of the table's 17 rows with large records, on three seeds, one run lost more than 3 points: 16 MiB records with 0.3%
loss fell from 98% to 87%. That row also has a run at 86% with either design. With more hosts than reservations, on three
servers at 200 Mbit/s:

| Hosts | By latency | By rate |
|---|---|---|
| 24 with 16 MiB records | 16.3 s | 16.3 s |
| the same with 0.3% loss | 20.4 s | 16.4 s |
| the same without loss, at 30 Mbit/s each | 73 s | 56 s |
| 100 with 2 MiB records, at 8 Mbit/s each | 22.5 s | 25.2 s |

**What remains.** Slow writes wait for each other in order. A stalled one holds that budget for `lag_timeout`; the waiters are then probed too.
If all hosts are slow, the reservations limit how many of them send at once: the third row above reaches 29% of the links' bound
([open](../bugs/client/slow-hosts-wait-for-piece-memory.md)).

## Overdue grants

An overdue grant counts against no limit, so a server kept granting to a paused job, which then used all grants at once. With
200 connections, a pause of 10 s, 10 Gbit/s links and 1 Gbit/s disks, a server held 267 MiB unwritten, against 25 MiB without the
pause; the amount grows with the connections. It now drops such frames above three write budgets: 44 MiB, and the same duration.
