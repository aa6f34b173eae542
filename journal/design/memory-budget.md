# One memory budget for a server

## Problem

A server had about 15 queues and one writer per open epoch. Each had a limit of its own, and admitted one record of any size.
Those limits added up to over twice `server_memory_bytes`, and [plain use reached that](../bugs/storage/servers-exceed-memory-budget.md).

## Options

| Option | Verdict |
|---|---|
| smaller shares that add up | Not built. Each queue must still hold a record of 64 MiB, and a restart would lose the memory of the idle write queues. |
| one semaphore for everything | Not built. A read acquires memory in up to four steps, and waits for other servers, which wait for this one. A stalled writer would block readers. |
| feedback from the resident size | Not built. The simulator could not run it, and a sanitizer would throttle every test. |
| **one account that every queue charges, and consults before it admits** | Built. |

`MemoryBudget` never blocks. While it is full, a queue admits a quarter of its size, or one request if it is empty. So a request
waits only for others of its own queue, as before, and no new deadlock is possible. The cache shrinks by the peak of the charges, since the
allocators keep freed memory for 20 s.

## Steps

Peak MiB of three servers with a full cache, while four ranks write and read chunks and values of 64 MiB. One run each, on a loaded machine:

| Change | Peaks |
|---|---|
| none | 742 to 774 |
| the budget, the shrinking cache, and pieces that are copied into their final buffer | 556 to 581 |
| the buffer pool releases its gaps when a large buffer fits none | 521 to 533 |
| the heap is trimmed every second while the cache is shrunk | 468 to 491 |
| large values and large chunks share one queue | 480 to 495 |

One trim after the eviction was not enough. The heap then had 33 MiB in use, but new allocations spread over its free blocks, and
200 MiB were soon resident again.

## Cost

- A trim blocked the event loop for 3 to 50 ms. None runs while the charges stay below 168 MiB.
- Many concurrent epochs of small records get smaller segments, and over 32 open segments get smaller disk writes.
- A read of a chunk with over 256 records repeats the start of its lookup.
- Values above 4 MiB wait for chunks above 4 MiB.

## What remains

The bound is not strict. Each empty queue can still add one record, and compactions, salvages and the heap's own overhead are not
charged. The other half of `server_memory_bytes` covers those, but not if slow readers, slow writers and fast ones of both kinds all have
records of 64 MiB at once. Only records that are streamed to and from the disk would end that.
