# A time variable with unwritten elements made `open_dataset` fail

Status: fixed

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

**Cause.** Without a `_FillValue`, an imported variable has NetCDF's default fill value, such as 9.97e36, in its unwritten elements.
The engine decodes each time variable's minimum and maximum when it opens a dataset. In `int32` seconds, the default read as 1901.

**Fix.** In times and durations, the default fill value is missing: always for floating-point numbers, and for integers in an
imported variable without a `_FillValue`. Any other undecodable number fails only the reads that select it, with the variable's name.

**Rejected.** Adding a `_FillValue` at the import: the export would not reproduce the file, and existing containers would still fail.

**Cost.** None. Without the engine, xarray reads an export as it reads the original file.

**Tests.** `test_unwritten_time_of_a_netcdf_file_is_missing` and the one after it, in `bindings/tests/test_time_decoding.py`.
