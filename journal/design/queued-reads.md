# The queue of reads in C and Fortran

## Problem

`run_queued_reads` [succeeded without data](../bugs/client/queued-reads-succeed-without-data.md). The queue holds pointers into the caller's memory, and 0.9.0
let a program free that memory once the call had returned, also with an error. A fix must neither drop a read nor write into freed memory.

## Options

| Option | Result |
|---|---|
| keep every failed read until it succeeds | A program of 0.9.0 that frees its buffers after a failure and queues new ones gets its heap overwritten. One `data_lost` fails all later runs. |
| keep them only after errors that can end | It needs a table of error codes, and still writes into those buffers. |
| keep them until their own thread has seen the failure and queues another read | Built first. A model tester freed a buffer and ran an empty batch, which overwrote another array. A retry in another thread succeeded without data. |
| drop them, and fail until they are queued again | chosen; a retry loop must include the `queue_read` calls, and the error says so |

A run takes the reads of all threads. Each thread whose reads it took gets its failure at the next call, so that one thread's new read cannot hide it. A run first waits for any run that has taken another thread's reads, and for all runs if its thread has queued none.

The first version serialized all runs of a snapshot. Four threads that each queued and ran 3,000 small reads then took 2.5 to 3.1 s, against 0.9 to 1.0 s in 0.9.0.

## Limits

A destination belongs to the library from `queue_read` on, since another thread's run can fill it at once. Repeating that read in its own thread's run would protect a
program that initializes the destination after queueing it, but would overwrite one that the program has since changed or freed.

A thread can get the error of another's read. If other threads queue its failed reads again into other destinations, its calls fail until it queues a read itself.
