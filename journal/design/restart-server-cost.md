# A server's cost in a coded restart

On 400 one-core machines, a server of 0.9.0 used 5.6 s of CPU to send 263 MB of an 8+2 restart, and read 3.2 bytes from its disk per byte, in 137 requests per MB.
The aim was to halve that. **It fell by about a seventh with 100 fields, and not at all with five.** This entry says what bounds it.

## Method

Ten servers with links of 200 Mbit/s (`scripts/benchmark/limited_links.py`, but with their data on the disk) serve 15 hosts, whose agents have one thread each:

```
epochstore-bench checkpoint --writers 500 --writer-processes 500 --readers 0 --epochs 1 --epoch-bytes 2500000000 --code 8+2 --fields 100 --chunk-bytes 512KiB
```

That gives each server the bytes, records and chunks that it has at full size. The 32-core machine had a load of 60 to 230, so the builds of one table ran at the same time, once each.
The same build used 4.4 to 4.8 s in two such runs, and the restart's duration says nothing here.

## The limit

A server stores 312 MB, and sends the 250 MB of its data fragments. Reading all of it in spans takes 1.25 bytes per byte, in 5 requests per MB. Copying, checksumming and encrypting
those bytes takes 0.5 s. The rest is the cost of about 50,000 items of 5 kB, each of which needs two fragments. With five fields, an item has about 30 kB [calculated], and a server needs 1.6 s.

| Seconds of 4.8, in a profile before the last changes | |
|---|---|
| kernel: disk requests, sockets, page faults | 0.84 |
| overlay: runs, cells, descriptors | 0.85 |
| `malloc` and `free` | 0.59 |
| copies, checksums, encryption | 0.52 |
| index lookups | 0.37 |
| single disk reads and their cache, outside the kernel | 0.46 |
| views, requests and their parsing | 0.49 |
| read-ahead, compression and all else | 0.66 |

No function has over 6%.

## Each change

| Each on top of the one before; per server | CPU, s | Disk bytes per byte | Disk requests per MB |
|---|---|---|---|
| before | 4.81 | 2.14 | 70 |
| one lookup per item instead of two, and one for a request's adjacent items of a chunk | 4.55 | 2.16 | 70 |
| the read-ahead frees lazily and finds fragments in buckets, and its segments are read without pages | 4.49 | 2.00 | 76 |

The other changes were measured only together with the rotated cells and the clients' chunk order, which landed meanwhile. They skip boxes that share no column with the read, translate the own fragment's offsets
without a cursor, prefetch index entries, reserve run lists, and start the read-ahead after a quarter of the misses. Members that decode now get their fragments from the read-ahead too.

| Before; after all changes | CPU, s | Disk bytes per byte | Disk requests per MB | Peak memory, MiB |
|---|---|---|---|---|
| 8+2, 100 fields | 4.44; 3.82 | 2.12; 1.72 | 66; 55 | 273; 244 |
| 8+2, 5 fields | 1.61; **1.67** | 1.48; **1.63** | 16; **18** | 146; 141 |
| three copies, 100 fields, chunks of 256 KiB | 2.30; 2.19 | 1.92; 1.90 | 59; 58 | 193; 181 |
| 8+2, 100 fields, one of 14 servers down; not at the same time | 11.3; 8.9 | 3.99; 2.45 | 175; 153 | 373; 247 |

Only the last row includes the fix of [a regression](../bugs/storage/read-ahead-kept-cache-small.md) of the lazy freeing. Its first run had four times the load of its second, which inflates its CPU time.
The increase with five fields was not examined.

## What failed

- **Sharing a lookup among a host's items** rarely applies to the benchmark, which deals its processes to the hosts in turn: 69,000 items took 66,000 lookups. Where neighbours happened
  to share a host, 59,000 took 35,000. It was kept, because MPI places consecutive ranks on one host.
- **Sorting each host's items by chunk** was expected to end the single disk reads. Together with the changes to the read-ahead, it removed about a sixth. Hosts differ in their bytes, so they drift apart, and a fragment waits for its last reader.
- **Huge pages for the heap, and tcmalloc,** gained 4 and 9%, within the noise of those runs. tcmalloc took 40 MB more.
- **A cache of each chunk's overlay** was not built. It would save about a fifth [calculated], but take a sixth of the read-ahead's memory.

## What bounds it

- **Disk requests: memory.** The read-ahead holds about 155 of the 250 MB, so a tenth of the fragment reads miss. With twice the `server_memory_bytes`, the earlier build made half as many requests.
- **CPU: the number of items and fragments.** Each part of a box in a chunk is k items, and each record k fragments. Chunks of 1 MiB instead of 256 KiB took 26% less CPU and 36% fewer disk requests with the earlier build.
  The automatic size was left alone, because it must also balance a checkpoint that has only one array.
- **A dead server doubles the cost.** Each of its fragments takes seven fetches, three of which share a request, and a ping confirms each reply: 39,000 frames per server instead of 3,000.
