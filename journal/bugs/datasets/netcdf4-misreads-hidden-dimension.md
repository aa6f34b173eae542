# The netCDF4 package misreads a variable whose dimension is hidden by one of its group

Status: limit

Found by comparing the export with the mount. With `g/u` on the dimension `x` of length 4, and `g/v` on `g/x` of length 2, the netCDF4
package returns two elements of `u` without an error. If the hiding dimension is longer, the read fails.

**Cause.** The package resolves a variable's dimensions by name, starting in its group. The file is valid, and `ncdump` shows `u(/x)`
with all four values.

**Why it stays.** An imported file can have this structure, and the export must reproduce it. The `epochstore` engine is not affected.
