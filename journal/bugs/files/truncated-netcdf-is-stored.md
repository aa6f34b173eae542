# `put-files` stored the classic NetCDF file of a killed writer

Status: fixed

**Symptom.** A writer without fill values was killed before its last variable. `put-files` committed the short file, and the NetCDF library read the
missing variable as zeros without an error.

**Cause.** The file was closed, and the classic formats have no flag for a writer. The flag of HDF5 was read only where no lease was granted, so a killed
writer's HDF5 file on a local disk was stored too.

**Fix.** The scan parses CDF-1, CDF-2 and CDF-5 headers, and refuses a file that ends before its last declared element. It reads the HDF5 flag everywhere.
`put-files` also refuses a file with over 64 KiB of records that its header does not count, which a model tester of the clients found after a kill. Zeros do not count, since a file with an initial size ends in them. A killed writer of
fixed-size variables whose file already has its full size remains undetectable, so the guide says to test the model's exit code.

**Tests.** `test_truncated_classic_netcdf_file_is_refused`, `test_classic_netcdf_file_with_uncounted_records_is_refused` and `test_hdf5_file_of_a_killed_writer_is_refused` in `tests/system/test_restart_files.py`.
