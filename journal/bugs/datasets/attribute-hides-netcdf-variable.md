# An attribute made an exported or mounted variable unreadable

Status: fixed

A lead of the model tester of the clients and connectors.

**Symptom.** With text in `_QuantizeBitRoundNumberOfSignificantBits`, the NetCDF library could not open the file. With the container attribute `a/source`, the mount omitted the array `a`.

**Cause.** The library reads such an attribute into one `int` when it opens a file. The mount defined the attributes' groups before the variables.

**Fix.** The export refuses the first attribute by name. The mount omits either attribute with a warning, and keeps the array.

**Test.** `test_malformed_quantization_attribute_is_refused_or_omitted` and the next in `bindings/tests/test_mount_netcdf.py`.
