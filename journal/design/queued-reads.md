# The queue of reads in C and Fortran

## Problem

`run_queued_reads` [succeeded without data](../bugs/client/queued-reads-succeed-without-data.md). The queue holds pointers into the caller's memory, and 0.9.0
let a program free that memory once the call had returned, also with an error. A fix must neither drop a read nor write into freed memory.

## Options

| Option | Result |
|---|---|
| keep every failed read until it succeeds | A program of 0.9.0 that frees its buffers after a failure and queues new ones gets its heap overwritten. One `data_lost` fails all later runs. |
| drop failed reads, and repeat the error until a new read is queued | A retry loop never ends. With threads, one thread's new read hides the failure of another's. |
| keep the reads only after errors that can end | It needs a table of error codes, and still writes into the buffers of the first row. |
| keep them until their own thread, having seen the failure, queues another read | chosen |

A run therefore makes all queued reads, except those that their own thread is making or has seen fail. It first waits for any run that has taken another thread's reads.

The first version serialized all runs of a snapshot. Four threads that each queued and ran 3,000 small reads then took 2.5 to 3.1 s, against 0.9 to 1.0 s in 0.9.0.

## Limits

A thread can get the error of another's read. A retry must come from the thread that saw the failure.
