# The client's write path

## Problem

One process hosts 1 to thousands of ranks, whose records range from 30 bytes to 64 MiB and go to up to 10,000 groups.
Memory must be bounded without a deadlock when one thread drives every rank, and frames must be large.

## Design

- Records that are not yet in a batch may use half of `write_buffer_bytes`. Beyond that, the writing thread flushes the
  rank that has waited longest, whichever thread owns it. A blocked writer therefore waits only for servers.
- Batches reach the library thread every 2 MiB or 2 ms, and queue per server for all ranks. The round trip of a credit
  request is the time in which the next frame fills.
- A batch waits for every replica, unless the rest are down, suspected or silent for `suspect_timeout`. Silence is
  measured by pings, so a server that withholds credit is waited for, up to `lag_timeout`.

## Experiments

`epochstore-bench checkpoint --writers 2000 --writer-processes 10 --readers 0 --epochs 3 --epoch-bytes 300000000
--skip-restart --pattern P`, 12 servers, on a shared, loaded machine (load average 60 to 300 on 32 cores). The figure is
writer CPU s/GB, which includes generating the data. `scatter` and `keys` make about 500,000 batches of 600 bytes per epoch.

| Version | `scatter` | `keys` | Runs |
|---|---|---|---|
| a growing builder per rank and group; comparison sort of index lists; all pending batches scanned every 50 ms | 13.5, 13.7 | 10.2, 10.9 | under `perf` |
| small records staged, then encoded into shared allocations; radix sort | 10.9 | 8.9 | under `perf` |
| first version | 12.6, 10.6 | 9.4, 7.1 | alternating |
| staging, radix sort, and a scan every 500 ms while servers are healthy | 8.0, 7.1 | 6.4, 5.5 | alternating |

By itself, as shares of the writers' profile: staging cut `malloc` and `free` in `keys` from about 20% to 9%; the radix
sort cut sorting in `scatter` from 7% to under 3%; the scan had taken 4 to 9%. Per batch, the last version takes about
4.4 µs in `scatter` and 3.5 µs in `keys`.

The other patterns cost 1.9 to 2.4 s/GB (`append` 1.9, `interleaved` 2.0, `blocks` 2.2, `tiles` 2.3, `partial` 2.4). In
`tiles` the largest items are the kernel's copies and wake-ups for three sends; the library's own copy and hash are 4%.

The first guess was that "one copy of every record" mattered most. It does not for small records: a builder that grows
copies them about twice anyway, and its allocations, freed on another thread, cost more than the copy.

## Not built

Batches shared by the ranks of one process would divide the batch count by up to the ranks per process, on servers too.
With one rank per process, as under MPI, they gain nothing, so they would mainly improve the benchmark.
