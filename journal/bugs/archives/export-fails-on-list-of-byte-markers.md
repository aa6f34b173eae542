# `export_netcdf` raised `TypeError` for byte strings with a list of markers

Status: fixed

Found by comparing the export with the mount: an `S3` array without `_Encoding` had `missing_value = ["a", "b"]`.

**Cause.** The export converted the markers to `bytes`, and then encoded each item of the list as `str`.

**Fix.** Both now take their attributes from `src/archive/netcdf_attributes.cc`.

**Test.** `test_random_arrays` in `bindings/tests/test_mount_netcdf.py`, seeds 4 and 5.
