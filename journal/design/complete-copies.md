# Relaunches, incomplete trees and damaged archives

**Problem.** On 0.3.0, scripts showed three tools reporting success for wrong data. A requeued job's `put-files` completed
the killed launch's epoch. An empty or changing directory was committed. `export` published `zarr.json` over a purged chunk.

## Keeping launches with one `--run-id` apart

The processes share nothing but the coordinator, and a rank 1 that starts before its rank 0 sees the old epoch first.

| Option | Verdict |
|---|---|
| Only put `$SLURM_RESTART_COUNT` into the guide's run id | Existing scripts stay unsafe, and the relaunch waits for the old epoch's timeout. |
| Ask whether the old rank 0 is alive | Takes about 2 s if it is, and a `writer_timeout` if it died on another host. |
| Rank 0 finishes last | Safe, but a rank uploads into the old epoch, and cannot tell an abort of that epoch from one of its own. |
| One extra rank that rank 0 finishes once all have joined | A survivor of the old launch would search again, and could take a rank of the new one. |
| One extra rank per process, finished when that process has joined | Chosen. An acknowledged process belongs to this launch and never searches again. It needs no coordinator change. |

No design can tell a process of the old launch that has not yet joined from one of the new launch. `--restart-count` does,
and reads Slurm's variable by default.

**Wrong guess:** that rank 0 could proceed once it had *sent* its acknowledgements. Its abort for a changed file overtook the
last one, and rank 1 searched for another epoch for 150 s. Rank 0 now waits until they are logged.

The price: no process writes before the last has started, `stall_timeout` runs from the first join, and the error for a
missing process gives a count instead of its rank. In 150 launches of three processes under one run id, at least 100 of them killed at
random times, every restored tree came from one launch, and no relaunch failed or waited for a timeout.

## Detecting a changing tree

| Option | Verdict |
|---|---|
| Hold a read lease on every file during the upload | It would block the model's `open()` for up to 45 s, and needs a descriptor per file. |
| Take and drop a lease in a scan before and after | Chosen. NFS and SMB refuse leases without a delegation, so it is skipped there. |
| Compare inode, size, mtime and ctime | Chosen, but a write through a tmpfs mapping changes none, and remote or very recent writes may not. |
| Always read twice | It would double the drive's reads for trees beyond the page cache. Chosen only where the above prove nothing. |

The first version refused only a directory without entries. A review pointed out that a replaced drive has `lost+found`.

## Checking an archive

A repeated export reads its own share back. The last process must also vouch for the other shares, but cannot read 60 TB, and
existence and size miss an altered file. Each log record is therefore accompanied by a hash of the file's inode, size and
times, in a record kind that 0.3.0 skips. The last process reads only the files whose hash differs. It still makes one
`stat` per file, and in a repeated export every process does.

## Cost

CPU seconds of the command (user and system), three runs each on a loaded 32-core machine with ext4, so small differences
mean nothing:

| Case | 0.3.0 | Now |
|---|---|---|
| `put-files`, 1 GiB, older than 2 s | 2.4 to 2.5 | 2.0 to 2.3 |
| the same, just written, so read twice | 2.0 to 2.5 | 2.3 to 2.5 |
| `put-files`, 10,000 files of 8 KiB | 0.62 to 0.72 | 0.82 to 0.88 |
| `get-files`, 1 GiB | 1.0 to 1.4 | 0.9 to 1.2 |
| `get-files`, 10,000 files | 2.1 to 2.6 | 1.6 to 2.6 |
| `export`, 1 GiB | 1.3 to 1.4 | 1.2 to 1.3 |
| repeated `export`, from the page cache | 0.02 | 0.19 |

## Conversions

| Fault | Cause | Fix, and what was rejected |
|---|---|---|
| uninitialized memory in `import_netcdf` | The library packs the stored part of a read at the start of the buffer. It also leaves the buffer untouched for a variable without fill mode. | Read only within the HDF5 dataset's shape, into a filled buffer. Reading row by row needs no HDF5 call, but one call per row. |
| `_FillValue` of another type | A classic file accepts the attribute, and then refuses the values. | Define it under another name, and rename it. A cast cannot represent NaN in an integer. In HDF5, a rename after the values changed the attributes' order. |
| missing text in Zarr | xarray cannot decode a `_FillValue` for fixed-width strings. | `missing_value`. It is JSON text, so byte strings with a marker are declared as Latin-1. |
