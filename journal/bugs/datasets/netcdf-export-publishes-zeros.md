# `export_netcdf` replaced an intact file by one with zeros

Status: fixed

Found by the model tester `connectors`: if the disk filled during the last buffer of a classic file, the call returned normally, and
512 elements were zero.

**Cause.** libnetcdf's `NC3_close` discards the result of its last flush, and the sparse file already has its full length.

**Fix.** `nc_sync`, which reports that error, precedes `nc_close`. No cost.

**Test.** `test_failure_of_any_write_leaves_the_existing_file` in `bindings/tests/test_netcdf_failures.py`.
