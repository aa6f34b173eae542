# The netCDF4 package misreads a variable whose dimension is hidden by one of its group

Status: fixed

Found by comparing the export with the mount. With `g/u` on the dimension `x` of length 4, and `g/v` on `g/x` of length 2, the netCDF4
package returns two elements of `u` without an error. If the hiding dimension is longer, the read fails.

**Cause.** The package resolves a variable's dimensions by name, starting in its group. The file is valid, and `ncdump` shows `u(/x)`
with all four values.

**Fix.** The export and the mount rename the hiding dimension to `g/x_`, by one function (`rename_hiding_dimensions`). A group attribute keeps the stored name, and the import restores it.
That also covers equal lengths, where xarray attached the wrong coordinate, and the dimension of a text's characters. A refusal would have left such an imported file without an export.

**Test.** `test_dimension_that_would_hide_another_is_renamed` in `bindings/tests/test_mount_netcdf.py`.
