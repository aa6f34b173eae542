# What limits the virtual disk

## Problem

Sustained runs reached 17 to 65% of the roofline, and most had epochs of 5 to 7 s. We suspected blocks that the thinly
provisioned disk had never stored. That was wrong: `fio` writes new blocks at 3.3 to 4.2 GB/s, and others at 4.4 to 4.9.
All figures are from one 32-core VM, one run each unless a range is given.

## A write cache of about 29 GB

| `roofline --disk-bytes`, GB | 6 | 9 | 12 | 16 | 24 | 32 |
|---|---|---|---|---|---|---|
| rewriting, GB/s | 4.4 | 4.3 | 5.1 | 5.1 | 4.8 | 0.7 to 2.1 in single seconds |

The first pass over 32 GB fell from 3.9 to 0.8 GB/s after about 29 GB. So the roofline is the rate of a cache, presumably
the host's memory, and a run slows fivefold once its recent writes exceed that. The slow epochs that we could reproduce
came with a large footprint: readers that held eleven epochs, or aggregation that had fallen behind. Ceph's 36 GB of
freshly written block files probably did the same to the runs that followed them.

The cache's size depends on the VM. One of the kind that gave the figures of [version 0.2.0](targets-0.2.0.md) rewrote 12, 16, 20 and
24 GB at 4.8, 2.5, 1.1 and 1.1 GB/s.

The rate also drifted between 3.2 and 5.1 GB/s within half an hour, so `compare.sh` now measures it before each pattern.

## One queue for everything

The device behaves as if it served one request at a time. Discarding runs at about 3.2 GB/s, and a request costs about
30 µs besides its bytes. A bare program rewrote 9.7 GB in 12 streams, three times each:

| Requests | GB/s |
|---|---|
| 4 MiB, as in the roofline | 4.8 to 5.1 |
| 1 MiB, four in flight, as in a server | 4.1 to 4.9 |
| the same, to files allocated in unaligned steps | 4.3 to 4.5 |
| the same, with a flush every 3 ms or more | 4.2 to 4.7 |
| the same, with six threads that read 64 KiB | 3.9 to 4.7 |
| 256 KiB | 2.6 to 3.8 |

A store that also serves readers and flushes can therefore expect 80 to 90% of the roofline. With its data in `tmpfs`,
`blocks` takes 0.22 to 0.26 s per GB once warm, three times the roofline, so the software is not the limit.

| Tried | Result |
|---|---|
| writes of 4 MiB, two in flight | 1,140 against 1,147 MB/s, since the kernel already merges ours to 2 MiB; read p99 rose from 31 to 56 ms. Not taken. |
| preallocation in powers of two | No gain beyond the noise, but peak space fell from 2.35 to 2.15. Taken. |

## Small records

The standard readers of `keys` ask for 600 times 256 values a second, and those of `scatter` for records of 2,000 ranks.
They and aggregation make 12,000 and 6,000 disk reads a second, and the device is 97 to 100% busy while it writes only 1.0
to 1.8 GB/s. [Small records](../design/small-records.md) has the resulting bound.
