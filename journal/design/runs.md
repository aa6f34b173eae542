# Keeping runs apart: the base rule, the takeover and the checkpointer

## Problem

Four faults were reproduced on 0.2.0 with default settings and no server failure.

1. Run A was killed in epoch 2. Run B finished epoch 3, which waited for A's timeout, and was killed. Run C restarted
   from epoch 1 and wrote an increment as epoch 4. Epochs 3 and 4 then committed, and the array mixed B and C.
2. A rank that was paused for 35 s aborted one checkpoint, and the error stopped the Fortran example.
3. `epochstore put` between two checkpoints took the number that the model used next.
4. A rank of a replaced job resumed and opened the next epoch of its successor.

## Where the write sets come from

The base rule needs to know which arrays, keys and attributes each epoch updates. The sizes below are computed, not
measured, for 20,000 processes that each write 300 arrays; one array takes 21 bytes in a `wire.WriteSet`.

| Option | Cost per checkpoint | Verdict |
|---|---|---|
| abort after any commit of another run | none | two jobs could no longer share a container; kept for an explicit `base_epoch` |
| servers compare versions at the seal | an index lookup per key on the commit path | aggregation drops the tombstones that show a deletion |
| servers report written arrays from the catalog | about 19 kB | keys would need a second mechanism |
| every finish lists hashes | 126 MB through the Raft log | too much |
| every finish sends a fingerprint of its list, which the coordinator caches | 0.2 MB, and 6.3 kB from rank 0 | chosen |

The price is a second round trip for ranks that finish before anybody has sent a new list. If all ranks of the first
checkpoint finish within that round trip, or if every rank writes different arrays, the full lists are sent. Keys differ
between ranks, so they stay out of the fingerprint, and the ranks share one budget for them.

The history keeps, per item, the last epoch that updated it and the last one of any other run. That answers the rule
exactly without a list per epoch, and `write_history_test.cc` compares it with such a list. While one run writes
alone, the check at commit is one comparison. Every limit makes a set coarser, which can abort an epoch needlessly but
cannot hide a conflict.

The default base is per client, not per `run_id`. Per run, a program that alternates between two ids would conflict
with itself.

**Wrong guess:** that any commit may move the default base. If run C first committed only other arrays, its base moved
above B's epoch, and its next increment committed the mixture after all.

| Option | Verdict |
|---|---|
| only snapshots move the base | an increment after a full checkpoint conflicts with what that checkpoint replaced |
| a commit moves it if no other run committed in between | the same; and beside a second job, a client with one `run_id` per epoch conflicts with itself |
| the client sends a base per item | grows with the keys that it ever wrote |
| the client sends its last read and its last commit; the history has each item's last run and client | chosen: an item's base is its last own update, clamped to those two epochs |

A long-lived writer now conflicts over an update of any age that it never read. One snapshot ends that.

## Is the owner alive?

| Option | Verdict |
|---|---|
| its connection is open | a closed socket proves nothing, and a leader change closes all |
| it was heard within `writer_timeout` | a relaunch within 30 s of a kill would need `force`, so scripts would always pass it |
| wait until it is heard again, is silent for `writer_timeout`, or has exited on this host | chosen |

Only the process that opened the last epoch keeps the writer's heartbeat rate between checkpoints. The first version
left it at the idle rate of one per 10 s: refusals took 11 s, and a live owner with a shorter `writer_timeout` would
have counted as dead. A wrong verdict can stop a job, but cannot mix runs.

## Epoch numbers

No number for `put` is harmless: any commit above the model's next number closes it. So `put` yields while the last
writer is alive. Fencing every run that lost an epoch would be simpler than the rule for replaced runs, but would break
the documented retry under a higher number.

## The checkpointer

The logic is in the C++ library, behind one callback, a maximum over all ranks. Broadcasts, barriers and error
messages are built from it, so the library needs no MPI, and each language adds about ten lines.

Writes to an aborted checkpoint succeed without effect. Returning the error from each write would send ranks down
different paths between two collective calls, and stops a Fortran program that passes no `status`. An abort is printed
unless the program asks for it, so that a model cannot run unnoticed without checkpoints.
