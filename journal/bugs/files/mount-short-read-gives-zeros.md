# A failed read of a mounted classic NetCDF file gave zeros

Status: fixed

Found by the model tester of the connectors. After the mount's pin was released, netCDF4 read `[35, 35, 35, 35, 0, 0, 0, 0]` without an error.

**Cause.** If a `read()` covers a cached page and then a failing one, Linux returns a short count. NetCDF-C takes that for the end of the file, and supplies
zeros.

**Fix.** A stored file that starts with `CDF`, or whose start cannot be read, uses direct I/O, so the whole read fails. Other files behave as on a disk with a
bad sector: the read after the short one fails.

**Cost.** Such a file has no page cache, and before Linux 6.6 no shared mapping. Opening a stored file fetches its first block.

**Test.** `test_failed_read_of_a_classic_netcdf_file_gives_no_zeros` in `tests/system/test_mount.py`.
