# The xarray engine read a missing packed integer as a number

Status: fixed

Found by the model fixer `client`.

**Symptom.** An `int32` array with the marker -2147483647 and a `float32` `scale_factor` of 0.01 read as -21474836 instead of NaN.

**Cause.** xarray converts such integers to `float32` before it compares them with the marker. It thus misses a marker that `float32`
cannot represent, masks the neighbours of one that it can, and rounds the marker when it encodes.

**Fix.** The engine and `write_dataset` compare and set the markers as stored integers. The result is still `float32`. The NetCDF export
and the mount [widen the factor](export-unmasks-packed-integers.md).

**Test.** `test_integers_that_unpack_to_float32_are_masked_exactly` in `bindings/tests/test_dataset_values.py`.
