# A read-only mount with a virtual NetCDF-4 file

**Problem.** ncdump, CDO and NCO could not read a snapshot. They do not open the Zarr export, and `export_netcdf` copies whole variables.
In a study with ten clients, NetCDF-4 on FUSE was the only route that all read by a plain path. Contiguous variables won there: with the stored
chunks, a map of 4.1 MB fetched 207 MB.

**Targets.** A map fetches under twice its size, and a sequential read reaches half of the native rate.

## Producing the metadata

| Option | Result |
|---|---|
| HDF5 structures written by our own code | not built: B-trees, heaps and checksums that a library already has |
| NetCDF-C in a second executable | not built: Debian has no static archive, and the shared one brings libcurl, so the tarball could not run on a bare glibc 2.28 host |
| Debian's `libhdf5.a` | not used: it needs zlib and libaec, and we expected that of Debian 13 to need libcurl too |
| HDF5 1.10.8 built from Debian 12's source | its CMake checks fail with CMake 3.25 |
| **HDF5 1.14.5 built from Debian 13's source, without filters** | at most 3.2 MB of code in `epochstore`, which still needs only libc; with libfuse and utf8proc it links against glibc 2.28 |

The file is written in two steps. The first creates all metadata. The second reopens it and writes one element of each variable, which makes
the library allocate the variable, and then asks for its offset. Mounting took 2.0 s for 5,000 arrays, and 8.3 s for 20,000.

- The first version wrote to a sparse `memfd` through `/proc/self/fd`. HDF5 calls `realpath()` on a link, which fails. A file driver of 80 lines
  replaced it, and also avoids `ulimit -f`. `H5Fincrement_filesize()` refuses such a driver, so the driver itself starts the values at an offset.
- We assumed that 4 KiB between metadata and values would keep an open from touching the store. NetCDF 4.9.3 reads the first 4 MiB,
  so every open fetched that much, and a released epoch gave "Unknown file format". The gap is now 4 MiB.
- A `string` lies in an HDF5 heap, so text is read while mounting. Beyond 64 MiB it becomes `char`, which needs no heap.

## One mapping

The conversion of a variable's attributes moved from Python to `src/archive/netcdf_attributes.cc`, which both use. Dimension names, markers and
time bounds were already shared. Groups, types, names and the checks of values exist twice, because the export also reproduces classic formats and
storage settings through NetCDF-C, and the Python extension links no library. `test_mount_netcdf.py` compares both on generated schemas.
It found that the mount skipped `float16` times, and [a bug in the export](../bugs/archives/export-fails-on-list-of-byte-markers.md).

We once repeated that comparison for the exports of six test modules: 361 were equal, one had only key-value objects, and four differed
in an imported marker that its variable's type rounds. To keep that marker the export hashes the whole variable, which a mount cannot afford.

## Reads

The kernel divides a read into requests of 1 MiB, and sends one at a time. Each row is a run of `scripts/benchmark/measure_mount.py 3`, on 32 cores
at a load above 100, so compare times only within a row.

| Variant | Map, MB fetched of 16.6 | Profile, MB | Box, MB of 2.0 | 829 MB: mount, native, ms | Rate against native |
|---|---|---|---|---|---|
| direct I/O, no prefetch | 16.6 | 3.3 | 56 | 3,035; 733 | 24% |
| page cache and prefetch | 30.1 | 3.5 | 105 | 1,015; 750 | 74% |
| **direct I/O and prefetch** | 26.8 | 3.3 | 56 | 1,054; 910 | 86% |

Three other runs of the last variant gave 68%, 84% and 72%, the last after reads had moved to a thread pool. An array of 207 MB gave 68%, and its map
fetched 6.3 MB of 4.1. A stream may fetch 1.75 times what it has read, so the first target holds for every size without a guess about where a map ends.
The page cache adds the kernel's readahead to that, so only stored files use it, for `mmap()`. One of 800 MB read in 0.80 to 0.89 s, against 0.66 to 0.82 s for `get-files`.

A box is 100 to 200 times as slow as natively, since HDF5 reads whole rows in pieces of 64 KiB. A second file with the stored chunks would suit it, and is not built.

## Names

The mount has one directory, which is named after the epoch. Without it, a remount or a Dask worker on another host would find another epoch under the same path.
A stored link is shown only if its `..` components come first and stay within the tree. Normalizing its text would accept `a/top/..` where `a/top` links to the root.

`auto_unmount` is not used. In libfuse 3.14 it unmounts only if root's `open()` gives `ENOTCONN`, which we expect to fail for another user's mount.
An ordinary user's mount is untested: `/dev/fuse` was accessible only to root on the test machine.
