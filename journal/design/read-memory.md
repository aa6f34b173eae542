# The memory of reads

## Problem

A read's permit covered its result, and ended when the response was queued. Peak server RSS in MiB, with a budget of 512:

| Load | Before | After | Cause and change |
|---|---|---|---|
| 100 readers are paused | 1,213 | 159 to 252 | Send queues were limited per connection only. A permit now lasts until its response is sent. |
| every second byte of 128 MiB, four readers | 2,842 | 182 | A box of a few bytes expands to two million runs per chunk. It is read in slices of 32,768 runs, under a permit for the work. |
| a get of a key that was put 3 million times in an epoch | 1,006 | 85 | Lookups and scans held every version. They skip those that the same rank has replaced. |
| listing 400 values of 1 MiB | 541 | 41 | Each group read a value, and the merge discarded most. Large values are now omitted, and the client gets the ones that it keeps. Server CPU fell from 3.2 to 0.26 s. |
| whole reads of 4 MiB chunks that were written with a stride of 2 bytes | not run | 309 | The overlay takes a permit once it knows the records. |
| 12 readers of 64 MiB chunks, after that | not run | 445 | |

## Paused readers

Once responses hold permits, four paused readers can block all others. Dropping their responses is impossible in the
middle of a frame, so the server closes their connections. Doing so after a fixed time without progress would also close
congested connections and add load. The short timeout therefore applies only when no read was admitted for that long and
stalled connections hold most of the memory. Beside 100 paused readers, a new client's first small read took 0.2 s with
its connection set-up, its first read of 128 MiB 1.4 s, and the next 0.07 s.

Tying the permit to the buffer's lifetime would avoid polling the send queue, but a buffer can outlive its server. It was
not built.

## Slow readers

A reader that receives slowly holds its response's memory for seconds, and the server cannot know its rate before the first response.

| Option | Verdict |
|---|---|
| clients divide large items | It loses the records that are sent as stored, and helps neither values nor jobs of 0.9.0. Sixteen slow readers of 4 MiB chunks would still hold everything. |
| a separate budget for slow connections only | A reader at 1 Gbit/s is slow too for a response of 64 MiB, and would wait behind one at 25 Mbit/s. |
| moving slow responses to a further budget, and nothing else | Eight readers of 16 MiB chunks fill both budgets. |
| **that, a separate budget for responses above 4 MiB, and half of each budget for known slow readers** | Built. |

These options were reasoned about, and only the last was measured. It can hold up to 128 MiB more with the default memory, but only if slow readers, large
responses and ordinary ones all fill their budgets at once.

## Responses in pieces

Two slow readers of 64 MiB chunks still delayed other large reads, until the second was disconnected. These options were reasoned about:

| Option | Verdict |
|---|---|
| spill the response to disk | On a server whose own link is the limit, every large read would be written once more. It also needs space. |
| read each piece from the disk as it is sent | The server would have to decode the records, so the slowest readers would lose the compression. |
| keep an equal share of each slow response, and assemble it again for the next share | With n readers, the disk reads each byte n times. |
| **send pieces, and drop the response only when a read waits** | Built. It is assembled once more per fast read, or once a second among slow ones. |

The response continues at its offset if its items' checksums are unchanged, and starts again otherwise. The pieces also end the wait in the link
scheduler, where a slow reader's whole response held half of the window for 0.6 s.

A model tester found two faults in the first version:

- **A reader with a round trip of 100 ms was throttled,** since only four pieces could be unconfirmed. Limiting the send queue instead left 1.1 to 5 s for 32 MiB, against 0.5 s for a whole
  frame, because the link's window grows slowly. Pieces sized by the reader's rate gave 1.5 to 3 s. Two responses may now bypass the window for `suspect_timeout` while no other reply waits: 0.4 to 0.5 s.
- **A response started again whenever the choice to compress changed.** A request now keeps its first choice.

That tester also measured what the turns cost. Six readers of a 64 MiB chunk at 40 Mbit/s caused 11.9 GB of disk reads in 70 s instead of 0.95, and four times the CPU time, and completed 8 reads instead of 10.
A fast reader beside them needed 1 to 2 s instead of 11 to 16.

**Cost.** Each end copies such a response once more, and a ping confirms each piece. A connection that has proved fast gets whole responses
for `lag_timeout`. Requests of a restart have at most 2 MiB, and are not affected. A response that gives up its memory makes no progress until its next turn.

## Waiting requests

Index lists make requests large too. A server cannot stop reading a connection, which also carries pings and writes, so it
answers requests beyond a limit with no items. The client tries the other replicas and then backs off; such answers do not
count towards `unreachable_timeout`.

## A trap

Only a put or a write may supersede an earlier one. If a tombstone could, aggregation would not see what it hides, drop
it, and revive the older version in another segment.

## Aggregation

A 64 MiB chunk that was *written* in runs of one byte once took a server to 986 MiB during aggregation. The
[overlay in slices](../bugs/storage/chunk-history-blocks-event-loop.md) has ended that: six epochs of writes with strides of 2 to 64 bytes, and a
whole read, now peak at 165 MiB. `ChunkHistoryTest.AggregationOfALargeChunkInRunsOfOneByte` guards it.
