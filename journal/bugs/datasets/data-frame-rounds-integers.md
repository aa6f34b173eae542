# Assigning a DataFrame with mixed columns rounded its integers

Status: fixed

A model tester's lead, which repeated: 2**60 + 1 beside a `float64` column was stored as 2**60.

**Cause.** NumPy converts the frame to its common dtype, and only sequences were checked for that rounding.

**Fix.** Frames get the same check, which converts their items one by one only if a value reaches 2**53.

**Test.** `test_data_frame_with_mixed_columns_keeps_its_integers` in `bindings/tests/test_masked_sources.py`.
