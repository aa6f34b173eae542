# A packed integer whose product exceeds 64 bits wraps around in the exports

Status: fixed

Found by the developers.

**Symptom.** An `int64` value of 2^62 with the integer `scale_factor` 1,000 reads as 0 from both exports. In a Zarr export, a product beyond `int64` suffices.

**Cause.** xarray multiplies in the factor's integer type.

**Fix.** The engine checks the values of each read, and refuses one that would wrap. The exports and the mount scan such an array, as they do for masked 64-bit integers.
`export_netcdf` refuses it, and the mount omits it. A Zarr export is a backup and cannot refuse, so its factor becomes a list, with which xarray computes in Python integers.
A floating-point factor is no fix, since it rounds values that fit.

**Cost.** An unmasked integer array whose type and integer factor allow such a product is read once more.

**Tests.** `test_integer_product_is_exact_or_refused` in `bindings/tests/test_decoding_defects.py`, and `test_variable_whose_products_would_wrap_is_omitted` in `test_mount_netcdf.py`.
