# The NetCDF export and the mount read a missing packed integer as a number

Status: fixed

Found by the model tester of the connectors. An `int32` with a `float32` `scale_factor` and NetCDF's default marker read as -214748.36.

The model tester of the fix found the same for `float64` elements with the marker 1e20.

**Cause.** xarray converts the integers to the factor's type before it compares them with the marker.

**Fix.** Such a factor is written as `float64`. An imported one stays, so that the export reproduces its file.

**Cost.** xarray returns `float64` for these variables.

**Test.** `test_marked_element_stays_missing` in `bindings/tests/test_mount_netcdf.py`.
