# A masked 64-bit array with an integer `scale_factor` could not be read

Status: fixed

A lead of the model tester of the clients and connectors.

**Symptom.** The engine, and xarray on both exports and the mount, raised `ValueError: cannot convert float NaN to integer`, even for the values 2 and 3.

**Cause.** xarray unpacks in the factor's type. Narrower arrays got a `float64` factor, but these were left out, since nothing checked their products.

**Fix.** They get it too, and the checks for rounded integers include the product. If one is rounded, Zarr has Python integers, and the others refuse. Times and arrays with `_Unsigned` keep xarray's error.

**Test.** `test_masked_64_bit_integers_with_an_integer_scale_factor` in `bindings/tests/test_decoding_defects.py`.
