# Rollback, archives and restart files

**Problem.** After an instability, a model's increments inherited the abandoned values. The NetCDF export was no exact
backup, and ran in one process. Models with their own restart files could not use the store.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Rollback | A copy through the ordinary commit, shared with import. No server or coordinator code changes, so every guarantee still holds. It costs one checkpoint of time and space. | A record that hides a range of epochs: instant, but reads, aggregation, repair and salvage would each need a second kind of history. |
| Unwritten elements | xarray shows them as missing, so a copy must keep them apart from written fill values. A block is read with a sentinel as its fill value, and read again only if the sentinel occurs. | Skipping blocks that equal the fill value: written zeros would become missing. Asking servers for extents: a wire change, which would also make sparse arrays cheap. |
| Processes find their epoch | Rank 0 opens it, and the others look for its `run_id`. That contains a fingerprint of the input, so ranks with different inputs abort. | MPI in the executable; an `--epoch` that the user must choose. |
| Resume and completion | One log of checksums per process, appended after a `syncfs` every 5 s. Zarr metadata comes last, because Zarr reads a missing chunk as fill values. | An `fsync` per chunk; reading all chunks again on resume. |
| Files | Values of 1 MiB in one key-value object. | An array per file: a catalog entry each, and only UTF-8 names. |
| Replacing an array | `clear`, an eraser of the data only. | Deleting and declaring it again, which drops its attributes. |

Import first joined as a plain writer with `base_epoch`. That was wrong after an accepted data loss: the next launch
restarts from the last intact epoch until an owner commits an independent one, so it would have ignored the restored
backup. Import now takes over, as rollback does.

## Speed

The target was 80% of the slower side. In 0.3.0, export had 60% of the read rate, although the disk wrote large files at 2.6
to 3.4 GB/s, and import and rollback had 79%. [The second measurement](#second-measurement) found why.

Each change by itself, in CPU seconds of the command on a loaded machine, over three runs:

| Change | Before | After | Kept |
|---|---|---|---|
| `get-files` of 1 GiB: keep freed memory in the process | 1.9 to 2.0 | 0.9 to 1.1 | yes |
| the same: give concurrent threads different files, to avoid the inode lock | 0.9 to 1.1 | 0.9 to 1.0 | no |
| clone of 512 MiB of half-written chunks: copy runs instead of elements (user time) | 1.0 to 1.1 | 0.9 to 1.1 | yes; no measurable gain |

A profile on the loaded machine put 45% of an export's CPU time into allocating page cache, and `O_DIRECT` lowered it
there from 4.2 to 1.1 s/GB. On an idle machine that gain vanished: 1.61 s/GB against 1.57 buffered, and 0.95 GB/s (0.90 to 0.99)
against 1.13 (0.92 to 1.16). It is the commit "Write large Zarr chunks past the page cache", which the next one reverts. Those
runs also show an import from a cold cache: 0.51 GB/s. All six runs on the idle machine reached a time limit before the
following cases, which have only CPU seconds from the loaded one:

| Case | Export | Import | Rollback |
|---|---|---|---|
| 500,000 values of 100 bytes | 1.3 | 0.5 | 1.3 |
| 512 MiB, half of each chunk unwritten | 2.9 | 1.4 | 1.6 |
| 8 GiB, one row written | 6.4 | 0.1 | 6.0 |

## Second measurement

[The figures of 0.8.0](../measurements/earlier-manual-figures.md#copy-rates-at-commit-0952377) have the rates, from an idle machine.

**Export's 60% belongs to the shared disk.** The servers read from the disk that the export writes. The array API, reading while
other threads write as many bytes to plain files, gets no more: export had 95, 96 and 101% of that rate. Into memory it has 75 to 85% of
the unloaded read rate. The export's dense path did not change.

**Import's 79% was within the noise.** Its six runs have 77 to 109%. The benchmark now waits until the servers have deleted the previous
step's data; that effect was not measured by itself, and import's code is no faster.

| Change | Before | After | Kept |
|---|---|---|---|
| An unwritten block ends after one request, without two fills, a scan and a comparison. Export of 8 GiB with one row, on a loaded machine | 1.9 s | 0.27 s | yes |
| `get-files` gives concurrent threads distant tasks. 8 files into memory, as a share of the read rate | 75, 78, 81% | 65, 88, 89% | yes: plain writes from 8 threads had 4 to 5 GB/s to 8 files, and 1.8 to 2.9 to one. The first try above had counted only CPU time. |
| 16 threads for `export`: 4 GiB into memory | 1.71, 1.63, 1.40 GB/s | 2.14, 1.84, 2.03 | not as the default: the only run to the disk had 0.92 against 1.11 and 1.41, and memory doubles |
| 16 threads for `import` and `get-files`, one run to each target | | no gain | no |
| One large file: `POSIX_FADV_WILLNEED` before each write, to allocate its pages outside the inode lock (plain writes, loaded machine) | 1.8 to 2.9 GB/s | 0.8 | no |
| The same with `fallocate` | 1.8 to 2.9 GB/s | 1.8 to 3.3 | no; it would also fill holes |
| The leader keeps a report's retained sizes in a vector; the map led its profile with 4,000 retained epochs. A commit at 3,000 epochs against the first ones | 7.4 against 5.1 ms | 12.0 against 8.7 ms | yes, as it is no more code; no gain was measurable |
| Planning reads the metadata of 32 objects at once, instead of 8 | | not measured by itself | yes; it came with the [coroutines](rollback-and-retention-checks.md) |

`get-files` of one file had 0.42 and 0.43 GB/s in the first run on each of two fresh virtual machines, and 0.9 to 1.8 afterwards. The
probable cause is the host's first mapping of the page cache's memory, under the file's inode lock; it was not confirmed.

The same script timed the other workflows, in one run:

| Case | Seconds |
|---|---|
| export, import and rollback of 512 MiB with half of each chunk unwritten | 0.50, 0.33, 0.61 |
| `write_dataset` and `load_dataset` of 324 MB | 0.56, 0.28 |
| the same of 2,000 small variables; loading takes two sequential requests for each | 0.78, 2.6 |
| pointwise `isel` of 1,000 and 1,000,000 points | 0.05, 0.48 |
| `commit_async` of 4,800 and 20,000 ranks in one process | 0.23, 0.75 |
| `epoch show` of 20,000 ranks | 0.011 |
| 3,000 retained epochs: listing in Python and the command line; rollback to the first | 0.044, 0.016; 0.029 |
