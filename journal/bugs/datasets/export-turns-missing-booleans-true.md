# The NetCDF export and the mount read a missing `bool` as true

Status: fixed

Found by the model tester of the connectors. A mask with `_FillValue = False` read as true everywhere.

**Cause.** The attribute `dtype = "bool"` made xarray cast the NaN of a masked element.

**Fix.** An array with a marker does not get that attribute.

**Test.** `test_marked_element_stays_missing` in `bindings/tests/test_mount_netcdf.py`.
