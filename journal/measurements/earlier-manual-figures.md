# Figures from the manual of 0.8.0

These runs predate encryption and the data path of 0.9.0, and were not repeated.

## Copy rates at commit 0952377

`scripts/python.sh scripts/benchmark/copy_rates.py /var/tmp` copies 2 GiB with one process and six servers on one virtual machine
(32 AMD EPYC cores, one disk; commit `0952377`). `--file-directory /dev/shm` takes the files off the servers' disk. Input files
are in the page cache. Medians of three runs, with the range of the share of the same run's array API rate:

| Step | Files on the servers' disk | Files in memory |
|---|---|---|
| array API: write | 1.14 GB/s | 1.12 GB/s |
| `import` | 1.19 GB/s, 77 to 109% | 0.93 GB/s, 79 to 94% |
| `container rollback`, which also reads | 0.88 GB/s, 69 to 78% | 0.73 GB/s, 62 to 75% |
| `put-files`, 8 files | 1.11 GB/s, 91 to 111% | 0.91 GB/s, 69 to 100% |
| `put-files`, 1 file | 1.07 GB/s, 92 to 104% | 0.88 GB/s, 75 to 92% |
| array API: read | 2.47 GB/s | 2.35 GB/s |
| the same, while plain files are written | 1.68 GB/s | 2.04 GB/s |
| `export`, until it is durable | 1.60 GB/s, 62 to 69% | 1.99 GB/s, 75 to 85% |
| `get-files`, 8 files | 2.37 GB/s, 93 to 116% | 1.80 GB/s, 65 to 89% |
| `get-files`, 1 file, whose writes the kernel serializes | 1.76 GB/s, 17 to 95% | 1.59 GB/s, 66 to 74% |

Export to other drives than the servers', and try `--threads 16`, which was 13 to 45% faster into memory.
`scripts/python.sh scripts/benchmark/workflow_times.py /var/tmp` times other inputs; in seconds, from one run on that machine:

| Input | Export | Import | Rollback |
|---|---|---|---|
| one small array | 0.02 | 0.02 | 0.04 |
| 5,000 small arrays | 1.4 | 0.25 | 0.67 |
| 500,000 values of 100 bytes | 1.2 | 0.24 | 1.3 |
| an array of 8 GiB with one written row | 0.17 | 0.03 | 0.19 |
| 20,000 files of 1 kB | `get-files`: 1.0 | `put-files`: 0.68 | |

## Blocked time

Four ranks of one host write 2 GB of ocean state, at a ratio of 1.47, to 12 servers with 200 Mbit/s links. A checkpoint takes 14.0 to
14.6 s. Each run has two; the first also faults in the buffer's pages. The VM's 32 cores were busy with other work, at commit 52ba9e3.

```
sudo EPOCHSTORE_HOST_BUFFER_BYTES=BUDGET scripts/benchmark/limited_links.py --client-hosts 1 --writers 4 --writer-processes 4 \
  --fields 100 --epoch-bytes 2000000000 --epochs 2 --skip-restart --payload-directory build/payloads/ocean
```

| [Budget](../../docs/guides/modellers.md#memory-and-blocked-time), of the state | Runs | Blocked time, s | Of the checkpoint |
|---|---|---|---|
| 75% | 3 | 0.3 to 1.1 | 2 to 8% |
| 50% | 1 | 4.1 to 4.4 | 29 to 31% |
| 25% | 1 | 9.2 to 9.3 | 63 to 65% |
| none: the default buffer | 1 | 10.4 to 11.2 | 74 to 80% |

## Deferred replication

Twelve separate one-core servers with links of 200 Mbit/s, 600 writer processes and epochs of 1 GB, at commit 76adf2b. The
[command](../../docs/reference/benchmark.md#several-hosts) adds `--replication deferred --epoch-interval-seconds 5` (4 for ocean state). Ranges cover three runs of
three epochs, and the figures in parentheses are from one run with immediate replication.

| | Random bits | Ocean state |
|---|---|---|
| checkpoint after the first, s | 6.86 to 6.89 (10.8) | 4.59 to 4.67 (7.2) |
| its share of the three-copy link roofline | 146 to 148% | 216 to 220% |
| the first one, before the leader knows the groups' sizes | 139 to 141% | 206 to 211% |
| from the commit to three copies, s | 3.9 to 4.4 | 2.7 to 3.2 |
| read p99 during the checkpoints, ms | 61 to 70 (80) | 127 to 203 (55) |
| read p99 during the third copy and the idle time after it, ms | 57 to 65 | 37 to 46 |
| server CPU seconds per GB | 12.5 to 12.9 (8.8) | 9.5 to 9.9 (6.1) |
| bytes written to disk, over three times the user's | 1.01 (1.01) | 0.68 (0.67) |

In single runs on random bits, back-to-back epochs took 10.7 s, and a killed or paused server added 14 to 15%. By calculation it adds
about 5% on 100 servers or more. A restart directly after a commit shares the links with the third copy, and took twice as long in simulation.
Four power losses of all servers before the third copy was complete lost nothing.
