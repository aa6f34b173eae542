# `write_dataset` stored 7.5 s as 7,500 s

Status: fixed

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

**Cause.** xarray multiplies floating-point seconds by 1,000 in place until none has a fraction. The verification gave it the
array that was then stored.

**Fix.** The verification decodes a copy, and now also checks durations with the engine's coder.

**Cost.** One copy of each slab of a time variable. Values that were stored wrongly cannot be recognized, and must be written again.

**Test.** `test_float32_durations_are_exact` in `bindings/tests/test_time_decoding.py`.
