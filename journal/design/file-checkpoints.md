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
| Directory entries | From every rank: all would write the key `RESTART`. None: a file `a` and a file `a/b` of two ranks committed, and could not be restored together. | One claim per directory. |
| The checksum of a shared file | None: each rank of a host would fetch the file to compare it. | One `reduce_max` over an element per pair of a rank and a file. |
| Is an existing file the stored one? | Equal size and time: wrong after a power loss, or with coarse times. A marker in the directory: wrong once the model overwrites the file. | Its checksum, by a local read. |
| Who fetches a file on a host? | The agent: it may be off. A lock file in the directory: it needs removal, and Lustre may lack locks or share them among all hosts. | A byte-range lock in one empty file of `/dev/shm`. Correctness does not depend on it. |
| When does a background upload start? | At `add_files`: it would share the rank with the model's writes, and `commit_async` could wait for its lock. | At `commit_async`, which hands the rank to a thread. |
| Stale files | | The index's write epoch must be the snapshot's. `get-files` keeps accepting older trees of `put-files`, as in 0.8.0. |

`add_files` skips the second read and the search of `/proc` that `put-files` makes, because its caller is the writer.

## Measurements

All are from one VM with 32 cores under a load of 40 to 120, with six servers and the files in tmpfs. Nothing ran on several hosts or on Lustre.

**Write rate.** One rank committed 255 MB of Veros state, alternately as a classic NetCDF file and as an array, nine times per run. The file took 0.4% more bytes.

| Upload | The file's rate, of the array's, per run |
|---|---|
| one thread, and an `open` per block | 66, 70, 76, 88 and 90% |
| two threads that share the rank, and keep the file open (chosen) | 71, 75, 82, 83 and 95% |

The file costs 0.52 s of CPU per GB against 0.30; most of the difference is the kernel's copy. A mapping would avoid that, but a truncated file would then raise SIGBUS in the model.
The load hides most of what the second thread gains.

**20,000 ranks** in one Python process, each with a file of 4 KiB in one directory, committed in 6.3 and 7.3 s, of which the certification took 15 ms.
Restoring each file by its name took 4.7 s in all, and listed no path.

**Kills.** `tests/system/test_killed_file_jobs.py` kills the Fortran example 88 times and Veros 12 times.

## MITgcm

Commit `ad2021c8d` with the baroclinic gyre refined to 496 x 496 x 15 points, on four ranks. It needed six lines in its own source, and 42 lines of new Fortran:

| File | Lines |
|---|---|
| `the_model_main.F` | an `#include`; after `INITIALISE_FIXED`, a call that starts the checkpointer, restores `pickup*.SUFFIX.TILE.*` and sets `nIter0` and `pickupSuff` from attributes; two that derive `startTime` and `nTimeSteps`; and a call of `finish_run` |
| `do_write_pickup.F` | after the pickups, a call that opens the checkpoint, adds the same pattern, sets the two attributes and calls `commit_async` |

A checkpoint has 213 MB, and stores 75 MB. The slowest rank's time per checkpoint:

| Step | Median (range), ms |
|---|---|
| MITgcm's own write to tmpfs | 45 (20-57) |
| the calls, in copy mode with one thread | 57 (41-88) |
| the calls, in move mode | 15 (7-22) |

A rank was killed during the upload of the third checkpoint, which did not commit. The next launch, in an empty directory, ended with pickups equal to an uninterrupted run's.
