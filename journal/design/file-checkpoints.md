# File checkpoints from inside a job

## Problem

Ocean models write their restarts with their own NetCDF, HDF5 or binary code. `put-files` is safe only after the model has exited, so a node failure lost the whole job.

## Who ends a checkpoint

A prototype intercepted the model's calls, and took `close` or `nc_sync` for the end of a file. It committed wrong checkpoints in four ways: ROMS syncs after
defining a file, an exception closes a partial file properly, a restore on demand raced with a writer, and ROMIO's data sieving broke per-rank staging. So the model states it, with `add_files`.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who deletes the previous tree? | Every rank: 20,000 tombstones per group. Rank 0: it may have no files. `open_checkpoint`: it would delete the input files of jobs that checkpoint arrays. | The leader's claim for declarations selects about ln N of the ranks that add files. |
| Who finds different contents under one path? | The communicator: `add_files` is not collective. An object per path: 20,000 catalog entries per epoch. The reader: the epoch has then replaced a good one. | The servers, at the seal. Entries of one path meet in one group, and are kept like catalog records. |
| Directory entries | All ranks would write the key `RESTART`. | Parents are implicit, so the format stays 1. A file `a` and a file `a/b` of two ranks then go undetected until a restore of both. |
| The checksum of a shared file | None: each rank of a host would fetch the file to compare it. | One `reduce_max` over an element per pair of a rank and a file. |
| Is an existing file the stored one? | Equal size and time: wrong after a power loss, or with coarse times. A marker in the directory: wrong once the model overwrites the file. | Its checksum, by a local read. |
| Who fetches a file on a host? | The agent: it may be off. A lock file in the directory: it needs removal, and Lustre may lack locks or share them among all hosts. | A byte-range lock in one empty file of `/dev/shm`. Correctness does not depend on it. |
| When does a background upload start? | At `add_files`: it would share the rank with the model's writes, and `commit_async` could wait for its lock. | At `commit_async`, which hands the rank to a thread. |
| Stale files | | The index's write epoch must be the snapshot's. `get-files` keeps accepting older trees of `put-files`, as in 0.8.0. |

`add_files` skips the second read and the search of `/proc` that `put-files` makes, because its caller is the writer.
