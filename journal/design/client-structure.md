# One client core for application threads and the simulator

## Problem

The simulator must run all of the client's logic on one thread, deterministically. In production, copying and hashing
must run on the calling threads, because the library thread already spends about 1 CPU s/GB sending three copies.

## Options

Only the last was built; the others were reasoned about.

- Everything on the library thread: simple, but it halves a process's write rate, and each small `put` pays two
  context switches.
- A blocking API that duplicates the control flow around shared helpers: the simulator would not run the code that
  ships, and buffer waits and aborts in mid-write are exactly where the bugs are.
- Every operation is a coroutine that passes its waits through a `Dispatcher`. On an application thread the dispatcher
  blocks, so the coroutine never suspends. In the simulator, and for asynchronous reads, it awaits.

Interruption is cancellation of the task on the loop, which is also how the simulator kills a process, so one set of
destructors covers both.

## Catalog declarations

The design had every rank declare each object at first use: 100,000 records for 20,000 ranks and five arrays, on five
groups. Sending one per process at first use is not equivalent: if that rank later resizes or deletes, the other ranks'
writes go unchecked. The check at seal depends only on the set of the ranks' last declarations, so a rank declares when it
finishes, unless another rank of its client has sent the same bytes.

## What was wrong

- `delete_object` first failed with `not_found` if the rank saw no such object. The fault harness showed an earlier,
  undecided epoch creating the object, so a caller that ignored the error kept old data. Waiting for earlier epochs can
  deadlock a thread that holds one open. The deletion now sends tombstones to every group and is valid for any base.
- A refusal for lack of space was final. With one replica full and another dead, the simulator showed the batch waiting
  for `unreachable_timeout` although space had been freed. A single refusal is now retried.
