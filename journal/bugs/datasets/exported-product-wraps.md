# A packed integer whose product exceeds 64 bits wraps around in the exports

Status: open

Found by the developers.

**Symptom.** An `int64` value of 2^62 with the integer `scale_factor` 1,000 reads as 0 from both exports. In a Zarr export, a product beyond `int64` suffices.

**Cause.** xarray multiplies in the factor's integer type.

**Fixed in part.** The engine checks the values of each read, and refuses one that would wrap. The exports and the mount would have to scan the array, as they do for masked 64-bit integers.
A floating-point factor is no fix, since it rounds values that fit.

**Test.** `test_integer_product_beyond_64_bits_is_refused` in `bindings/tests/test_decoding_defects.py`.
