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

[docs/guides/archives.md](../docs/guides/archives.md#figures) has the rates. The target was 80% of the slower side. Export misses it, at 60%
of the read rate, although the disk wrote large files at 2.6 to 3.4 GB/s; the cause is not established. Import and rollback
are at 79%.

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
