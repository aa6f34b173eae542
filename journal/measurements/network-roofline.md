# Write rate on separate machines

## Problem

On 12 to 400 virtual machines, the write rate per server was 24 to 48% of the all-to-all roofline, against a target of
80%. The roofline lets every connection carry as much as it can, and takes the mean of the machines.

## What that roofline leaves out

- **The slowest machine.** Placement is even, so an epoch ends with the slowest machine. On twelve 2-core machines one
  received 123 MB/s and the mean was 262. We wrote 120 MB/s per server: 46% of the mean, and 98% of that machine.
- **The disk and the CPU.** The links are tunnels that use the machines' own cores. With 2 cores those were saturated, so
  later runs use 4.

`roofline --exchange-bytes` therefore times the bare byte movement of a checkpoint: equal shares, written to disk, until
the last machine has finished. It has no hashing, index, credit, commit or reader.

| 4-core machines, MB/s per machine | Unlimited traffic: mean (slowest) | Bare exchange | EpochStore, three copies |
|---|---|---|---|
| 12, two runs of 3 GB epochs | about 360 (255 to 270) | 234, 262 | 224, 239 |
| 100, one run of 20 GB epochs | 265 (177) | 173 | 128 |

The bare exchange reaches about two thirds of the roofline, so no store with even placement reaches 80% on these
machines. On 12 machines a twelfth of our bytes stays on the sender's machine, which the exchange does not count.

On 100 machines the workload is uneven as well: the busiest machine sent 32% more than the mean, because ranks hold
unequal shares, and the busiest server received 19% more, because an epoch had only about 150 chunks per server. The
second effect shrinks with the square root of the chunk count, and is under 1% at 60 TB (calculated).

## Options

| Option | Result |
|---|---|
| four times the write credit (`server_memory_bytes` 2 GiB), 12 machines, two runs | 950 and 1,041 against 896 and 957 MB/s, but read p99 rose from 89 to 310 ms, since reads queue on the links. Not taken. |
| 1 MiB chunks, 100 machines, one run | The busiest server's excess fell from 18 to 10%, and the write rate did not rise (2.3 against 2.6 to 2.9 GB/s). Not taken. |
| returning unused credit, and skipping silent servers later | See [failure detection](../design/failure-detection.md#writers). Taken. |
| placement weighted by measured speed | Only reasoned about. A slow machine's own ranks must still send through its link, and speeds drifted by 20% between runs. |

## 400 machines: not solved

On 400 two-core machines, one run of four 30 GB epochs each:

| Version and timeouts | Write rate, GB/s | Commit time, s |
|---|---|---|
| 0.1.0, default | 2.8 | 1.2 to 2.7 |
| 606f9ef, default | 3.6 (2.4 and 4.4 in two earlier runs) | 1.3 to 4.0 (up to 9.6 in those) |
| 606f9ef, longer | 5.2 | 0.27 to 0.55 |

Returning credit and skipping later therefore show no gain beyond the noise at this size, and the longer timeouts are still
better. The slowest machines received under 30 MB/s. Whether the remaining repairs come from the writers' silence rule or
from the coordinator's suspicion was not measured. The 8 to 12 s commits in the run with three server faults are
examined in [failure detection](../design/failure-detection.md#silent-and-partial-cuts).
