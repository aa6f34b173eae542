# An integer `scale_factor` truncated values

Status: fixed

Found by the model tester `forecasters`.

**Symptom.** With an `int32` factor of 1, the `float64` values 0.25 and 35.125 read as 0 and 35. An `int16` 35 with an `int16` factor of 10,000 read
as 22,320. A masked array raised `ValueError`. xarray did the same with the exports.

**Cause.** Without an `add_offset`, xarray unpacks in the type of the factor.

**Fix.** The engine, the verification of `write_dataset` and both exports pass a factor of a type that holds the results: `float64` for
floating-point or masked arrays, and otherwise a 64-bit integer if the factor's own type is too narrow for the array's range.

**Cost.** Such a variable has a wider dtype than before, even if its products happened to fit.

**Limit.** Masked 64-bit integers still raise xarray's error, since `float64` would round them in the exports. The engine refuses a product beyond 64 bits, but
it [wraps in the exports](exported-product-wraps.md). A NetCDF export keeps an imported factor, so xarray reads it as it reads the imported file.

**Complex arrays** lost their imaginary part in the same way with any packing, as the model tester `tenancies` found. The engine now unpacks them itself, and
the exports omit a factor of 1 and an offset of 0. The NetCDF export also widens a factor that is a list of one integer.

**With other packing,** plain xarray dropped the imaginary part of an export, with a `ComplexWarning`. It would need a complex factor and no offset. JSON has no
complex numbers, and netCDF4 returns such an attribute as a [structured scalar](complex-marker-prevents-open.md). The Zarr export therefore holds the unpacked values
(archive format 3; a resumed older archive keeps its form), and `export_netcdf` refuses the variable unless its packing was imported. Hiding the attributes would return packed values silently.

**Tests.** The `test_*scale_factor*` in `bindings/tests/test_decoding_defects.py`, and the two `test_packed_complex_numbers_*`.
