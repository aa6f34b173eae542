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

A run therefore makes all queued reads, except those that another thread has seen fail. Runs of one snapshot are serialized, since a thread whose reads another
is making must wait for their outcome.

## Cost and limits

Threads that each queue and run their own reads now wait for each other's runs, although the waiting threads' reads are then made together. One of them can get the error of another's read.
A retry must come from the thread that saw the failure.
