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

`epochstore-bench checkpoint --writers 2000 --writer-processes 50 --readers 30 --epochs 3 --value-bytes 256` on an idle 8-core
VM, 12 servers, with 1 GB epochs for `tiles` and 300 MB otherwise. Each figure is the median (range) of three seeds, and the
settings alternated. The default is 256 groups and automatic chunks, here 512 KiB. A different `--groups` also changes the
automatic size, as given. Rates are in MB/s. The VM's host was busier than for [read-path.md](read-path.md), so compare
only within this table.

| Pattern | Setting | Write | Server s/GB | Read median, ms | Read p99, ms | Restart |
|---|---|---|---|---|---|---|
| `tiles` | default | 527 (488-534) | 4.6 | 15 | 74 (71-79) | 773 (768-932) |
| `tiles` | 256 KiB chunks | 519 (484-533) | 4.7 | 16 | 84 (83-94) | 687 (682-827) |
| `tiles` | 4 MiB chunks | 476 (457-509) | 4.3 | 10 | 70 (58-70) | 794 (782-833) |
| `tiles` | 48 groups (4 MiB) | 499 (490-584) | 4.0 | 10 | 66 (63-77) | 784 (766-789) |
| `tiles` | 2,048 groups (256 KiB) | 457 (451-499) | 5.3 | 17 | 82 (66-86) | 721 (718-798) |
| `scatter` | default | 193 (183-194) | 24 | 26 | 248 (245-279) | 399 (376-401) |
| `scatter` | 128 KiB chunks | 139 (131-142) | 37 | 30 | 290 (280-310) | 311 (302-344) |
| `scatter` | 2 MiB chunks | 226 (222-229) | 20 | 33 | 429 (332-493) | 350 (324-367) |
| `scatter` | 4 MiB chunks | 224 (210-224) | 21 | 22 | 562 (480-619) | 192 (183-202) |
| `scatter` | 48 groups (2 MiB) | 252 (242-274) | 16 | 41 | 447 (414-470) | 369 (335-436) |
| `keys` | default | 216 (194-250) | 23 | 106 | 387 (363-422) | 125 (115-133) |
| `keys` | 48 groups | 213 (200-248) | 20 | 106 | 444 (394-514) | 176 (169-178) |
| `keys` | 2,048 groups | 97 (91-107) | 57 | 143 | 613 (578-628) | 75 (73-76) |

## Decision

Both defaults stay.

- For `tiles`, the write and restart ranges overlap from 512 KiB to 4 MiB. Larger chunks need fewer requests (16,000 against
  23,000 for the restart), but leave an array with about 100 chunks, too few for hundreds of servers.
- For `scatter`, the automatic size has the best read p99 and restart. 2 MiB writes 17% faster, for 1.7 times the p99 and a
  12% slower restart; 128 KiB is worse in everything. `chunk_shape` selects the side of the writes.
- Small records pay for every additional group, since a batch holds one group's records: 2,048 groups halve the write rate of
  `keys`. 48 groups would write `scatter` 31% faster and restart `keys` 41% faster. The minimum of 256 remains because
  `group_count` is fixed for life, and 48 groups cannot load more than about 16 servers evenly (a server then has 9
  replicas). A cluster that will stay small can set it lower.

## What was wrong

The first comparison had one run per setting on a loaded machine. It showed a restart of `scatter` ten times slower with 4 MiB
chunks; it is now two times, partly because readers share a chunk's overlay. It also blamed thread wake-ups for the slow
restart of `tiles`. The first cause was that the servers read every byte 2.4 times from the disk.

## A preallocated time axis

A 240 × 512 × 1024 array that is filled one record per epoch got 240 × 32 × 32, as if the records were levels. Reading a
record cost the servers 30 CPU s/GB, against 1.9 with 1 × 64 × 1024, and writing it 28 against 15.

Splitting all short outer dimensions first would fix that, but by calculation about triples the records of `tiles`. A record
axis is therefore recognized, by its name or else by a length that exceeds the usual level counts. The array now gets
1 × 256 × 256, and costs 1.4 against 1.6 to read and 13 against 10 to write (one run each, on a loaded machine). An unnamed
time axis of up to 150 records before two horizontal dimensions is still taken for levels.
