# The Zarr export did not mask a Latin-1 marker

Status: fixed

Found by the model tester of the dataset fixes. xarray returned a non-ASCII `missing_value` of text with `_Encoding = "latin-1"` as data.

**Cause.** The marker's bytes were written to JSON as if they were UTF-8.

**Fix.** They are converted, as for byte strings. The export has no tables for further encodings, and as a backup it must not refuse an array, so the manual
names that case.

**Test.** `test_zarr_export_masks_a_latin1_marker` in `bindings/tests/test_mount_netcdf.py`.
