# Read-ahead of small data fragments

On 400 one-core machines, an 8+2 restart of 100 GB took 32.7 s, against 12 to 15 s with three copies. The servers were bound by their CPU, with 41 million disk requests
and 522 GB from the disks ([where-the-time-goes.md](../measurements/where-the-time-goes.md)).

Twelve local servers have the same load each: 312 MB stored, of which 250 MB are 68,000 data fragments, a cache of 192 MiB, and 150,000 reads of a fragment or a part of one.

```
epochstore-bench checkpoint --config CLUSTER --fields 100 --writers 600 --writer-processes 600 --readers 0 --epochs 1 --epoch-bytes 3000000000 --code 8+2
```

## Cause

The guesses were evicted index blocks and alignment. The index is 8 MB, and stays cached. The profile showed half of the servers' CPU time in the kernel, for disk requests.

- **An agent serves its processes in turn,** so the two or three boxes that cut a fragment read it at unrelated times. The cut fragments that await another reader outgrow the cache, and are read again.
- **A fragment of 3.7 kB takes 8 kB of aligned blocks.** One of up to 1 KiB, or any in the epoch's first, smaller segment, takes a page of 36 KiB.

## Options

The order of the reads is unrelated to that of the file, and the data exceeds the cache. So any policy that evicts reads most bytes several times.

| Option | Disk requests per server | Verdict |
|---|---|---|
| before | 96,000; 1.2 GB | |
| a perfect cache of cut fragments | 68,000 [calculated] | One request per fragment is still most of the cost. |
| large pages, least recently used | about 60,000, each of a page [calculated] | [Tried for small values](read-path.md#each-change), where it was worse. |
| large pages, never evicted | about 60,000 [calculated] | A page holds parity, and is needed until the restart's end. |
| sorting the waiting requests, with large gaps | ten passes over the data [calculated] | Only a tenth of the reads wait at any time. |
| **load spans of 256 KiB, keep only their data fragments, and free each once it has been read** | 24,000; 0.64 GB | Built. |

A segment's fragments are listed from its index, once its misses reach 1/32 of its entries within 2 s. A miss then loads its span if there is free memory, and otherwise only its fragment.
Memory that the reads free admits further spans, so the misses end once the unread fragments fit. Everything is dropped when the reads stop.

The servers' CPU time fell from 150 to 58 s, in one run each on a heavily loaded machine, and their peak resident memory stayed at 274 to 279 MB.
The same command on 12 separate one-core servers, one run each:

| | Restart, s | Servers' CPU, s | Disk requests; GB |
|---|---|---|---|
| 4ab146de, on unlimited links | 16.3 | 89 | 1,250,000; 16.2 |
| 26777c48, on links of 200 Mbit/s, which need 10 s | 13.4 | 52 | 350,000; 8.5 |

A sampled server was then idle for half of the time. No function has more than 3% of it.

**On 400 machines the restart still misses its target:** with this change and the [limit on degraded reads](coded-reads.md#a-collapse-under-overload), it took 25.3 s, against 11.9 s with three copies.

- **It applies only to data fragments of up to 32 KiB.** Their owner is certain to be asked for them. With three copies a server supplies a third of what it stores, so a span would be two thirds waste.
- **It has since changed** to start sooner, free lazily and serve other members ([restart-server-cost.md](restart-server-cost.md)).
- **A background sweep was not built.** Its requests would wait behind the misses that it is meant to prevent.
- **The gain shrinks as an epoch outgrows `server_memory_bytes`,** of which the fragments get up to a third. Records of the target's size have fragments of 240 kB, and need none of this.
