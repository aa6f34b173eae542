# The automatic chunk shape, and group_count

## Problem

Ranks must agree on a new array's chunk shape without communicating, and without knowing the decomposition. Large chunks
mean few records per rank. Small chunks spread the load, and keep a read from visiting every rank's record.

## Rule

The target is 1/(2 × `group_count`) of the array, within 256 KiB to 4 MiB. The longest dimension is halved, to a power of
two, until the chunk fits. Short outer dimensions count a quarter, so a 50 × 3600 × 7200 array gets 50 × 64 × 128 and a
90 × 90 tile makes about four records. A small array's chunk extends along its zero-length or first dimension: with the
array's own shape, a series that starts at length 1 would get one chunk per element. These shape choices were only
reasoned about; the size was measured.

## Figures

`epochstore-bench checkpoint --writer-processes 10 --readers 8 --epochs 3 --epoch-bytes 150000000`, 12 servers, with 3,000
writers for `tiles` and 1,000 otherwise. One run each on a shared, loaded machine (load average 105 to 230 on 32 cores),
so times under a factor of three apart are noise. Wire is bytes received per user byte and replica, and is exact.

| Pattern | `--chunk-bytes` | Writer s/GB | Server s/GB | Wire | Read p99, s | Restart, s |
|---|---|---|---|---|---|---|
| `tiles` | 64 KiB | 2.9 | 8.0 | 1.021 | 0.06 | 1.9 |
| `tiles` | automatic (up to 256 KiB) | 3.0 | 6.6 | 1.015 | 0.04 | 2.8 |
| `tiles` | 1 MiB | 3.0 | 6.5 | 1.013 | 0.03 | 5.1 |
| `tiles` | 4 MiB | 3.0 | 6.5 | 1.012 | 0.04 | 1.4 |
| `scatter` | 256 KiB | 8.5 | 19.1 | 1.159 | 0.19 | 0.17 |
| `scatter` | automatic (256 KiB) | 8.9 | 20.4 | 1.159 | 0.11 | 0.22 |
| `scatter` | 4 MiB | 5.4 | 11.3 | 1.063 | 0.46 | 2.2 |
| `scatter` | 16 MiB | 5.2 | 12.3 | 1.052 | 0.80 | 15.3 |

| Pattern | `--groups` | Writer s/GB | Server s/GB | Wire |
|---|---|---|---|---|
| `keys` | 32 | 4.0 | 14.4 | 1.034 |
| `keys` | 256 | 6.1 | 19.9 | 1.104 |
| `keys` | 2,048 | 11.8 | 32.3 | 1.207 |
| `tiles` | 32 | 3.2 | 7.1 | 1.013 |
| `tiles` | 256 | 3.1 | 7.2 | 1.015 |
| `tiles` | 2,048 | 3.0 | 8.4 | 1.016 |

## Decision

`tiles` gains nothing above 256 KiB, so the lower bound stays there, which spreads load best. For `scatter`, 4 MiB saves 40%
of the write CPU but makes the restart ten times slower, because every reader of a chunk visits every rank's record. The
automatic shape favours reads; `chunk_shape` selects the other side.

Small records pay for every additional group, since a batch holds one group's records. `group_count` should therefore not
exceed what the cluster needs to balance and grow.

The slow `tiles` restart is not caused by the chunk shape: it is about 10,000 synchronous reads of 15 KB, and the client's
profile shows thread wake-ups, not splitting or copying.
