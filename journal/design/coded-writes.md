# Writing coded records

With three copies, checkpoints filled 91 to 94% of the servers' links, so only fewer bytes could shorten them. This entry covers the batch
format, the rank's encoder and the sender. The manual describes [the result](../../docs/internals/erasure-coding.md#writing).
All timings of real processes come from a 32-core VM with a load average of 50 to 300, so only ratios within one table count.

## The batch format

It changed once, for fragments and for hashing each byte once on a server.

| Question | Options | Choice |
|---|---|---|
| where fragments lie | a common part with one tail per slot; or inside each record, with a hash that skips them | Inside. A slot's batch is then an ordinary batch: one buffer to send, one builder, and a size in the prefix that a segment scan can use. The writer repeats about 150 bytes per slot. |
| how a batch names its slot | a header field; or the fragment index of each record | The index. A batch without coded records then suits every slot, so the catalog's batches and their repairs need no change. |
| which payloads carry checksums | all; or those of 8 KiB and more, and fragments | The latter. Four bytes would add 3% to a record with a value of 100 bytes. A batch without checksums keeps version 1. |
| the checksum of a fragment | 64 or 32 bits | 32. It derives from 32-bit block checksums, so more bits would detect nothing more, and would cost 1.3% with 8+2 and records of 25 kB. |
| block tables | in the descriptor; or at the start of each fragment | In the fragment. In the descriptor, each member would index all k tables: an estimated 7 kB instead of 2.3 kB per record of 2 MB. |
| checking the descriptor's sizes against the region | per fragment; or their sum | The sum. The former expands the region on each of k+2 servers. Readers check their offsets instead. |

A wrong guess: I assumed that 0.8.0 had never packed a batch with a payload of 8 KiB, and marked such batches as not reproducible.
Its servers can pack them, and would then have counted a pending one as damaged after the upgrade. The builder can now omit the checksums.

ISA-L 2.31 is built from Debian 13's source in 2 s; that of Debian 12 lacks the GFNI code. Its source confirms the coefficients `1 / (i xor j)`,
unaligned access, and a scalar path for short inputs. A test recomputes every coefficient without the library.

## The encoder

0.8.0 gathered a record into a batch, compressed it into a second buffer, copied that into a second batch, and hashed it.
`RecordEncoder` does all of that per block of 16 KiB at the block's final address, and then returns the unused end of the allocation to the pool.
It encodes one fragment after another, so that nothing has to be moved. A result below half of its allocation is copied instead, because the pool would otherwise keep holes that no record fits.

CPU seconds per GB of one thread, with 1 GB of state and a ring of 128 MiB; the best of five alternating runs:

| Data and record size | `memcpy` | Separate passes | Fused | Fused, 4+2 | Fused, 8+2 |
|---|---|---|---|---|---|
| random bits, 3.2 MB | 0.18 | 0.30 | 0.22 | 0.52 | 0.48 |
| random bits, 26 kB | 0.19 | 0.25 | 0.24 | 0.55 | 0.59 |
| synthetic ocean, 3.2 MB | 0.17 | 0.74 | 0.54 | 0.78 | 0.81 |
| synthetic ocean, 26 kB | 0.19 | 0.75 | 0.66 | 1.03 | 1.11 |

- Fusing alone saves 27 to 29% with large records, and 5 to 12% with small ones. The verifying decode stays; it is about a third of the codec's time.
- The whole rank gains much less. With eight ranks of `scripts/benchmark/real_size.py` on an idle machine, and all other changes of 0.9.0, it went from 1.43-1.59 to 1.34-1.36 s/GB with ocean state,
  and from 0.55-0.58 to 0.56-0.59 with random bits. The cause of that difference was not profiled.
- Coding costs far more than the 0.05 s/GB that parity takes in the cache. In the profile of 8+2, parity and its verification take 10%, and the copies of single rows 25%.
- Prefetching the *output* of those copies lowered 8+2 from 0.48 to 0.40 with large random records, and by 0 to 10% otherwise; the table predates it.
  I had expected the strided *source* to be the cause, but prefetching it two or four rows ahead gained nothing.

## Checkpoint time

`scripts/benchmark/limited_links.py` with links of 100 Mbit/s, readers and `--erasure-code`. The three layouts ran at the same time; each cell lists all epochs.

| Seconds; speed-up of the median | Three copies | 4+2 | 8+2 |
|---|---|---|---|
| 12 servers, 120 ranks of 5 MB in 100 fields, random bits | 12.9, 12.8, 12.8 | 6.6, 6.6, 6.5; 1.96 | 5.6, 5.7, 5.7; 2.26 |
| bytes on disk per user byte | 3.02 | 1.57 | 1.35 |
| read p99, ms | 66 | 102 | 128 |
| the same with ocean state | 8.5, 8.5, 8.5 | 4.6, 5.0, 4.5; 1.87 | 4.0, 4.3, 4.3; 1.97 |
| bytes on disk per user byte | 2.01 | 1.07 | 0.96 |
| read p99, ms | 61 | 528 | 384 |
| 24 servers, 8 ranks of 150 MB, chunks of up to 2 MB, random bits | 13.6, 13.3 | 6.3, 6.3; 2.14 | 5.5, 5.7; 2.40 |
| bytes on disk per user byte | 3.01 | 1.51 | 1.26 |
| read p99, ms | 125 | 269 | 420 |

The last two groups of rows shared the machine with each other and with compilers, and their commits took up to 0.5 s. Whether that also explains their read latencies is not known.
With ocean state, 8+2 can gain at most 2.15 at this record size: a fragment of 2 kB has about 150 bytes of headers, and parity is as long as the longest fragment.

At fcbb97f5 the ocean runs were repeated twice, one layout at a time, at a load average near 95. The high read latencies did not recur, and their cause remains unknown.

| Ocean state | Three copies | 4+2 | 8+2 |
|---|---|---|---|
| median checkpoint, s; speed-up | 8.44, 8.56 | 4.41, 4.44; 1.91, 1.93 | 3.90, 4.23; 2.16, 2.02 |
| median commit, s | 0.04, 0.17 | 0.07, 0.11 | 0.12, 0.38 |
| read p99, ms | 121, 188 | 153, 174 | 135, 212 |

The servers' CPU time per batch was a feared limit, and is not one. With unlimited links, tmpfs and the same ranks, servers used 4.2, 3.3 and 3.8 CPU seconds per user GB for the three layouts,
although they handle 2 and 3.3 times as many batches. The profile of 8+2 is flat: copies take 13% and the decoding of descriptors 3%.

## Slow servers

A commit needs k+1 slots, so a writer can skip only one member of a group. Two of 24 servers share 22% of their groups with 4+2, and 39% with 8+2.
Simulated checkpoint seconds for 500 MB on 24 links of 40 Mbit/s, where three copies take 13.4 s with none or two slow servers:

| Servers at a quarter of the rate | 4+2: 2 | 4+2: 3 | 8+2: 2 | 8+2: 3 |
|---|---|---|---|---|
| writers wait for the slow member with the lower id | 9.2 | 13.7 | 13.0 | 19.3 |
| for the one that a hash of the group selects | 9.2 | 14.2 | 13.0 | 18.7 |
| also, each slow server first gets the batches that wait for it | 7.9 | 11.5 | 11.0 | 14.7 |
| the same, while they catch up on the previous epoch | 7.1 | 14.5 | 15.1 | 21.2 |

Without slow servers the times are 6.8 and 5.8 s. One slow server adds 1% to 8+2, and 7% while it catches up.

- The hash alone gained nothing, against my expectation. A batch that waits for one slow member stays queued for the other, so both still received all of their common groups.
  The new order was not measured without the hash.
- Of the rest, 4 s are the time until the leader's verdict, during which the slow links carry batches that nobody needs. The verdict ends when a server is idle, so each checkpoint pays this.
- **With several slow servers, 8+2 can be slower than three copies.** Only a spare member for a slow one's slot could avoid that.
- With 40 links of 10 Mbit/s and epochs without a pause, two to four slow servers delayed commits by 20 to 190 s, with three copies too. Calls to their peers timed out on links of 2.5 Mbit/s,
  so a replica that a commit needed could not catch up. A slow server's urgent catch-up also starves its writes, and below about 10 Mbit/s the link's window no longer limits its queue.
  A window that followed the delivery rate made the delays longer, and was dropped.

The verdict used to count eight samples, each of which ends at a report. Once reports came at irregular intervals, it took 6.7 s instead of `slow_server_timeout`.
It now sums the samples' durations, and periodic reports are regular again. The table predates that change.

## On an idle machine

Three runs each of `limited_links.py --fields 100` at 25d03332, on a 32-core EPYC: 12 servers with 200 Mbit/s, 600 processes, random bits.

| | Three copies | 4+2 | 8+2 |
|---|---|---|---|
| checkpoint, s | 10.8 | 5.69 to 5.73 | 5.02 to 5.08 |
| commit, ms | 44 to 58 | 82 to 97 | 64 to 75 |
| read p99, ms | 86 to 103 | 110 to 113 | 127 to 145 |
| restart, s | 3.52 to 3.63 | 3.72 to 3.84 | 3.85 to 4.07 |

## The overhead of small records

With checkpoints of half the test shape's size, 8+2 gains only 1.85 instead of 2.15. These are the bytes that 12 servers received from 120 ranks with 100 fields:

| Mean record | Per user byte | Parity, ideally 0.25 | Headers and descriptors |
|---|---|---|---|
| 10.8 kB | 1.44 | 0.31 | 0.13 |
| 24.6 kB, the test shape | 1.32 | 0.27 | 0.06 |

The headers are about 145 bytes per record and slot. The first guess was the records below 1 KiB, which go whole to all ten members. Coding them from 256 bytes on saved only 0.3%, and was dropped.
Shorter descriptors could save about 2% at the test shape, and nothing at the real size, so the format stays.
