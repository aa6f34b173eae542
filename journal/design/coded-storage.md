# Coded records in the storage engine

## Problem

A member of a k+2 group indexes every record, but holds one fragment of it. The engine assumed everywhere that an entry's payload is the record's
data: reads, scrubbing, compaction, transfers and salvage. Each of them could now return a fragment as data, or wait for the network while the disk is full.

## A fragment is an ordinary payload

| Option | Verdict |
|---|---|
| an opaque fragment, with its block table inside | A small read of a large fragment takes two dependent disk reads, or all of it: about 240 kB for 8+2. Not built. |
| translation below `SegmentReader`'s payload calls | This was the plan. A payload range there includes the gaps of a strided read, so a read of a member's own cells would ask for the others. Not built. |
| **the table in the entry, and translation in `ChunkAssembler`** | The read plan, holes, scrubbing and compaction did not change. A read of one cell takes one block. |

`read_whole_payloads()` aborts on a coded entry, so a forgotten caller cannot return a fragment as data.

The store chooses the slots, decodes, verifies and caches; `FragmentSource` only transports. The alternative was a source that returns verified
fragments, which would have put all of that beyond the reach of `store_model_test`. Each record is loaded by its own coroutine, and a queue below them
joins one loop step's requests to a slot. Chunk images are off in coded replicas, since building one would fetch the other members' cells.

## The slot

Digests are equal in all slots. A slot in the manifest alone is not enough: a dropped replica's pending batches stay in a segment that other groups
share, and a restart would take the new slot's batches for their duplicates. So the batch table has the slot too, and a segment becomes
durable only after the manifest has its slots. Letting the newest segment decide would need no wait, but a rule for installed data of the other slot.
The wait happens once per replica.

## Expansion

Bytes on disk per live byte, from `storage_test --gtest_filter='*CodedSpace*'`:

| Workload | 4+2 without | with | 8+2 without | with |
|---|---|---|---|---|
| 60 random overwrites of an eighth of each chunk | 4.24 | 3.17 | 3.81 | 2.90 |
| 20 epochs that each leave 2% of the previous one | 25.6 | 3.42 | 21.6 | 5.49 |

Expansion is a step of compaction that may fail: the fragment is then copied, and the analysis counts such records as whole until a timer fires.
A separate pass would have rewritten the same segments again. The delay first doubled up to an hour. But an expansion also fails if its view is released
meanwhile, which fast commits do routinely: the second workload stood at 7.8 until the retry. An attempt costs one compaction step, so the limit is 5 minutes.

## Records that other members have freed

A transfer reads a snapshot, while the other members go on freeing and expanding. Failing the transfer would starve it whenever it takes longer than an epoch.

- **Wrong:** judging liveness by the order keys in the current replica. The source can have expanded the record and merged it into a later one,
  which would make live bytes look dead.
- **Wrong, and briefly built:** the snapshot plus the segments of later epochs. Aggregation drops a tombstone together with what it hid, so a deleted record looked live.
  No member could supply it, and the source marked itself damaged.
- **Chosen:** the current replica, in which a compacted write with a higher order key counts as the record's own bytes if its segment's
  `min_source_epoch` allows that. Those bytes are read from that write. At first they were requested from the other members, which can hold a later record only as
  fragments; that too ended as false damage. One of about 800 seeds of `store_model_test` found it, through its rule that any k members must suffice.

## Costs

One server's store on a real disk, with 12,000 records of 24 KiB in 48 rows, one per batch, in 30 groups. CPU time of the event loop, median of three runs on a shared 32-core VM.
Writing includes the batch's verification, and reading is of a chunk's local cells.

| Per entry | 0.8.0 | three-way | 4+2 | 8+2 |
|---|---|---|---|---|
| write, µs | 9.4 | 8.4 | 5.4 | 3.8 |
| read, µs | 17 | 16 | 8.1 | 6.0 |
| analysis, µs | 1.5 | 1.5 | 1.6 | 1.5 |
| index on disk and in the cache, bytes | | 31 | 72 | 100 |
| memory while its segment is open, bytes | | 56 | 96 | 124 |

All members together thus spend 25, 32 and 38 µs to write a record, and 16, 32 and 48 µs to read it. At this shape coding saves link and disk bytes, not server CPU.
No function takes more than a sixth of the instructions: on the write path it is decoding the descriptor three times, and on the read path the run lists.

Three-way records, in instructions under callgrind: storing the verified checksums instead of hashing again cut the write of a 24 KiB record from 44,400 to 37,300.
Its read first rose by 3.6%, because the copy loop that coded reads share was no longer inlined; it is now equal to 0.8.0. Loading and aggregating 8-byte values
rose by 1.6%, half of it because an `Entry` grew from 120 to 136 bytes.

## What the tests found

- Quotas scaled a group's bytes by the ratio of one copy to its fragments. For a member with empty fragments that multiplied the index overhead, and charged 185%.
- Reads that waited for memory did not check the cache again: 20 calls instead of 4.
- Keeping 0.8.0's batches without checksums out of the packing window looked sufficient, but 0.8.0 had already packed some. The builder now reproduces them.
- The first two tests of the slot's durability passed without the wait, because the manifest was faster than the segment. The test now fails a manifest write first.
