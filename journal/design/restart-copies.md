# Copies in a restart

In 0.8.0, a restart of ocean state cost 2.5 CPU seconds per GB, where the primitives allow 0.9. The server verified each block, copied the record and hashed the reply.
The agent hashed that again and copied it to shared memory, and the rank decoded it into a buffer before it copied the rows. The goal was 1.2, which is 0.48 times.

The figures are CPU seconds per GB of `scripts/benchmark/real_size.py --runs restart --rank-bytes 500000000`: eight ranks and eight servers on tmpfs, on a 32-core Intel VM.
Its load was 50 to 400, so **no rate was measured**, and equal runs differ by 10%. Each change's gain is that of its functions in a profile, or of alternating runs.

| Change | Gain by itself |
|---|---|
| Whole records go out as stored, with their block checksums, and the server neither verifies nor copies them. | servers: 1.07 to 0.89 |
| The rank decodes one block at a time, and copies its rows from the cache. | ranks: 0.62 to 0.58 |
| A request that equals a record's region expands no run list, if the chunk's newer records are disjoint boxes. | servers: 0.07 less |
| The rank prefetches the caller's rows 4 KiB ahead. | ranks: 0.03 less |
| The decoder prefetches the next stored block while it unpacks. | ranks: 0.09 less |
| Replies arrive in the process's shared memory. | agent: 0.48 to 0.37 |

| | Ranks | Agent | Servers | Total |
|---|---|---|---|---|
| 0.8.0, three runs | 0.55 | 0.48 | 0.91 | 1.93 |
| now, three runs | 0.37 | 0.38 | 0.59 | 1.34 |
| 12 servers, before the last change: three copies; 4+2; 8+2 | 0.38; 0.52; 0.53 | 0.47; 0.57; 0.60 | 0.63; 0.76; 0.87 | 1.48; 1.85; 2.00 |

Those runs shared a busy Intel machine. On an idle 32-core EPYC, three alternating runs with ranks of 1 GB showed **no gain in CPU time**:
2.64 to 2.92 s/GB, against 2.68 to 2.76 for 0.8.0. The rate rose from 6.6–6.9 to 7.7–8.1 GB/s. That machine is bound by its
[memory bandwidth](../measurements/memory-bandwidth.md). Its last series reached 9.2 GB/s and 2.26 s/GB with eight ranks, and 1.33 s/GB with one. The target of 14 GB/s
needs 43 GB/s of memory writes, and `memcpy` reaches 25 to 33 there.

**Even the ratio of 0.69 misses the goal.** The rest is the kernel's copy out of tmpfs (0.33), which a drive's DMA would replace, sending (0.2), receiving (0.12), first
touches of shared pages (0.1, and less for larger ranks), one hash (0.07), decoding (0.15) and the copy to the array (0.17). Only zero-copy networking would remove much of that.

## Decisions

- **The agent verifies the blocks, and not the rank.** The rank could hash each block just before it decodes it, for perhaps 0.04 less. But the agent's scheduler knows the
  server and does the failover, and no byte reaches the caller's array before its whole item is verified.
- **After a mismatch, the client repeats the item with `should_verify_blocks`.** Otherwise the server would not learn of its damage before the next scrub. It checks by itself,
  so a faulty network or client cannot start a repair.
- **Only the plain rest of a reply is compressed again.** Decoding the stored records for that, as before, would give unverified blocks new checksums.
- **Each process keeps its own pool.** With one pool per agent, no request would need a tag. But a process that has given up on a paused agent may still be decoding a
  result, while the resumed agent reuses that memory for another process.

## Wrong guesses

- **That the rank's copy to the array was its cost.** In a microbenchmark with rows of 512 bytes, prefetching them halved the copy, from 0.26 to 0.13. Prefetching for writing gave 0.16,
  and so did non-temporal stores, which gain little on short rows. In the product it gained only 0.03: most of the `memcpy` time was the codec's first copy of each block, which waited for memory.
- **That decoding directly into the array would help.** It was not built. A tile's rows are shorter than a block and not adjacent, so it would apply to few reads.
