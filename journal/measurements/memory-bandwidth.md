# What bounds the real-size suite

**Question.** After the [network threads](../design/network-threads.md), the servers of eight ranks took 0.9 CPU seconds per stored GB, against 0.7 in 0.8.0 and a target of 0.35.
A restart [stayed](../design/restart-copies.md) at 8 GB/s, against a target of 14.

## The threads are the regression

Single runs on an idle virtual machine with 32 AMD EPYC cores, with eight ranks of 1 GB and one change each.

| Change | Write, GB/s | Servers, s per stored GB | Agent, s/GB |
|---|---|---|---|
| none | 4.0 | 0.92 | 2.41 |
| **no threads in the servers** | 3.6 | **0.70** | 2.47 |
| 4 MiB of credit instead of 16; 2 MiB | 3.7; 3.3 | 0.87; 0.79 | 2.35; 2.16 |
| no threads in the servers, and 4 MiB | 3.6 | 0.63 | 2.22 |
| `TCP_NOTSENT_LOWAT` and `SO_RCVLOWAT` of 256 KiB | 3.6 | 0.94 | 2.73 |
| Reno instead of BBR | 4.0 | 0.97 | 2.32 |
| 64 connections instead of 32; also without the agent's threads | 4.0; 3.1 | 0.98; 0.75 | 2.49; 2.28 |

When other work held the rate to 1.8 GB/s on such a machine, the servers took **0.38**. A hand-over costs about 0.06 of that. So the cost per byte depends on the
total rate. That points to a shared resource, and the rates of four workloads name it:

| Workload | Bytes written to memory per user byte | User GB/s | Product, GB/s |
|---|---|---|---|
| `memcpy` in eight processes | 1 | 25 to 28 | 25 to 28 |
| random bits, three copies | the rank's buffer, and for each copy a socket's and a server's: 7 | 3.9 | 28 |
| ocean state, which compresses to 0.69 | 4.8 | 5.7 | 27 |
| random bits, 8+2 | 3 × 1.25 | 6.3 | 24 |
| restart of ocean state | 0.69 each for the disk buffer, the socket and shared memory; 1 for the array | 7.7 to 8.7 | 24 to 27 |

**Every row runs at the machine's rate of memory writes.** A stalled thread counts as CPU time, so more threads raise the seconds per GB without more work. This is inferred from the
rates, since the machine has no performance counters.

A later series on the idle machine varied the load. *Stored TCP* is plain TCP into 16 MiB of buffers with one hash, which writes each byte twice.

| Ranks | `memcpy`, GB/s | Stored TCP, GB/s; its receivers, s/GB | Write, GB/s; servers, s per stored GB | Restart, GB/s; all roles, s/GB |
|---|---|---|---|---|
| 1 | 10.5 | 3.4; 0.20 | 2.9; 0.52 | 3.5; 1.33 |
| 2 | 15.6 | 6.4; 0.23 | 3.7; 0.64 | 5.6; 1.48 |
| 8 | 32.5 | 16.5; 0.31 | 3.9; 0.97 | 9.2; 2.26 |

Stored TCP meets the same limit, and a third of it is 5.5 GB/s before any rank has done its work. **Bandwidth explains the rates, but not all of the CPU time:** those eight receivers take
0.31 s/GB at that limit, and the servers' 40 threads three times as much. How much of that a better schedule could save is open.

## One server with 1,600 connections

| Bytes; frames per connection | GB/s | s/GB; on the event loop |
|---|---|---|
| 20 GB; 12 | 3.9 | 0.48; 0.19 |
| 100 GB; 60. The main job has about 90. | 5.65 | 0.44; 0.15 |

The event loop is the limit. The short run has 8,400 pieces beside 19,000 frames, because each connection starts with small pieces. A fifth of the loop's time sends grants and
acknowledgements, which on loopback includes the peer's TCP input.

## What stands in the way

- Three copies at 6.6 GB/s need 46 GB/s of writes, and a restart at 14 needs 43. On real hosts, the ranks' and the servers' writes use separate memories, and a drive's and a card's are DMA.
- Only zero-copy sends would remove a write, and loopback copies those too. Windows small enough for the cache gained no rate.
- The threads stay. A server of the main job must take 3.1 GB/s, beside encryption and a drive, and its cores have no other use.

## Where a restart's time goes

A profile at 9 GB/s on the busy machine, in s/GB:

| Role | Total | Parts |
|---|---|---|
| servers | 0.74 | reading tmpfs 0.30, of which 0.17 is the kernel's page lists and their lock; sending 0.25; the event loop 0.14 |
| agent | 0.33 | receiving 0.13; first touches of shared pages 0.09; the hash 0.04 |
| ranks | 0.27 | decoding 0.12; copying rows 0.11 |

On the idle machine, a window of 8 MiB per read instead of 32 gave 8.7 GB/s, and no threads 8.4, against 6.5 in that series and 7.7 to 8.1 earlier. Neither is adopted: the
window must cover a real drive's latency.

## Wrong guesses

- **The null disk.** It discarded the indexes too, so the servers of 0.9.0 found all 768 replicas damaged and tried to salvage them during the timed checkpoint. That is fixed,
  but it was not the regression: 0.37 became 0.38 s/GB on the busy machine.
- **Asking for the server's frame size before a connection's first write,** which otherwise goes in pieces. One simulated condition fell from 92 to 75% of its link. Reverted.
