# xarray could not open the NetCDF export of masked complex numbers

Status: fixed

Found by the model tester `forecasters`.

**Symptom.** If a complex array had a nonzero `fill_value` or another marker, opening the export raised `TypeError: unhashable type`.

**Cause.** The marker had the variable's compound type, which netCDF4 returns as a structured scalar.

**Fix.** Real and NaN markers are exported as a real `missing_value`. A `_FillValue` cannot serve, since NetCDF requires the variable's type for it.

**Cost.** After an import of that file, the marker is called `missing_value`.

**Limit.** A marker with an imaginary part, and an imported one, keep the compound type. xarray opens that file with `mask_and_scale=False`.

**Test.** `test_masked_complex_numbers_open_from_netcdf` in `bindings/tests/test_decoding_defects.py`.
