# The benchmark's own cost

Generating the payload counts in checkpoint time, verifying it counts in restart time, and on small
hosts both compete with the servers. A profile of whole runs (400 ranks, 12 servers, three epochs and
a restart) gave these shares of all CPU time:

| Pattern | Generating | Verifying | Listing the writes |
|---|---|---|---|
| `tiles` | 1.8% | 0.8%, and page faults of a second buffer | |
| `scatter` | 1.3% | | 1.8% |
| `keys` | 0.4% for both | | |

The cost was smaller than feared, but grows in share as the store gets faster. `keys` was left alone.

## Payload function

An element is a bijection of a per-epoch random offset plus its index, so that any range can be
recomputed and a misplaced element cannot match. One core of an AMD EPYC with AVX-512, 1,024 elements
per call; the machine was loaded, and the first function's rate varied between the runs:

| Function | GB/s | Result |
|---|---|---|
| two 64-bit multiplications, scalar | 6.4 to 8.2 | the former one; only AVX-512 has that multiplication for vectors |
| three rounds of a 32 x 32-bit multiply-add and a right xorshift | not timed | the top byte is not uniform (chi-square 16,150 with 255 degrees of freedom): the high half is a sum of three products that never wraps |
| four rounds of that multiply-add and a swap of the halves | 25 | every byte is uniform and `xz` gains nothing, but the function is almost linear: `xz --delta` compresses it 6.3 times |
| three rounds of multiply-add, swap and xor | 40 | chosen; `xz --delta` gains nothing |

A test of the uniformity of the elements and of their first and second differences caught both
failures. With 90-element rows the rate is 39 GB/s, and with 8 elements 21 GB/s against 5.4.

## Other changes

These remove work that the profile showed; their gain in wall time was not measured separately.

- Verification generates 8 KiB at a time and compares it at once, instead of filling a second buffer
  of up to 8 MiB per thread. The read buffer is still overwritten before each read, or a read that
  skips elements could pass.
- `scatter` computes its index lists once, before the first epoch, as a model does with its
  decomposition. That holds 8 bytes per element in the writers. Its payload is one vectorized pass
  over the indexes instead of one call per run.

Both back ends use the same code.
