# Restored and mounted files are exact, or an error

## Problem

Model testers got zeros after a [power loss](../bugs/files/power-loss-leaves-zeros.md) and from a [failed read of the mount](../bugs/files/mount-short-read-gives-zeros.md), and a
[mixture of two files](../bugs/files/shared-mode-mixes-files.md) from `shared` mode. None of them came with an error.

## Syncing a restore

| Option | Verdict |
|---|---|
| `syncfs()` | Not built. It waits for every other program's data on a shared file system. |
| `fsync()` of each file right after its `chmod` | Not built. Each call would commit the journal anew. |
| start the writeback with each block, set all modes and times, and then sync all files in eight threads | Chosen. |

Five alternating runs of `get-files` into a new directory on ext4, on a VM with 32 cores at a load of 40 to 50, whose one disk also holds the servers:

| Tree | 0.9.0, s | With syncs, s |
|---|---|---|
| 4 files of 256 MiB | 1.54 to 1.86 | 1.93 to 2.07 |
| 10,000 files of 4 KiB | 0.46 to 0.70 | 0.93 to 1.09 |

Four alternating runs on the idle machine:

| Restore | 0.9.0, s | With syncs, s |
|---|---|---|
| `get-files`, 8 files of 1.6 GB in all | 0.8 to 1.8 | 3.1 to 5.2 |
| `restore_files`, the same | 0.8 to 1.9 | 1.2 to 1.7 |
| `get-files`, 2,000 small files | 0.17 to 0.24 | 0.28 to 0.55 |
| `restore_files`, the same | 0.20 to 0.30 | 0.41 to 0.74 |

The gap between the first two rows is unexplained. With 0.8 GB, both orders and a load of 60, `get-files` took 1.6 to 1.9 s under `strace`, and `restore_files` 1.3 to 1.5 s. The
syncs that only `get-files` makes, those of the ancestors, took 12 ms in the one trace that we read. A guess is that the idle runs also waited for the writeback of an earlier step's files.

A slower disk costs more, since a restore can no longer outrun it. tmpfs costs nothing. Nothing ran on Lustre or NFS.

## Whether ranks see one file

| Option | Verdict |
|---|---|
| neighbouring ranks compare one common block | Rejected. Tiles with equal land masks or headers agree in many blocks. |
| a probe file in the directory | Rejected. The directory may be read-only, and single files can be mounted. |
| equal inode numbers and change times, or else a full read on each rank | Chosen. The full read keeps equal copies working, and file systems without common inode numbers. |

## Short reads of the mount

| Option | Verdict |
|---|---|
| invalidate the cache after a failure | Rejected. The first failing `read()` has already copied its cached pages. |
| direct I/O for all stored files | Rejected. Before Linux 6.6 that ends shared mappings of every file, and a read above 1 MiB can still be short. |
| direct I/O for classic NetCDF files | Chosen. A short count before an error is ordinary POSIX behaviour, and NetCDF-C's classic reader is the one known to mistake it. It reads 8 to 16 KiB at a time. |

libfuse 3.14 cannot request `FUSE_DIRECT_IO_ALLOW_MMAP`, so the mount sets that bit in the library's reply to `FUSE_INIT`.
