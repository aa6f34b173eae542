# A missing `float16` time in a Zarr export is read as the reference date

Status: fixed

Found by reading the mount, which widened such arrays for a scan that the Zarr export skipped.

**Cause.** `Unpacker` had no `float16`, so the export never looked for missing times in that type.

**Fix.** It has one now, and the mount's special case is gone. The test is `test_missing_float16_time_is_not_read_as_a_date` in `bindings/tests/test_zarr_decoding.py`.
