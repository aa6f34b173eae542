# The xarray engine returned elements for an empty reversed slice

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `modellers`.
- **Symptom.** `variable[-8::-1]` of a lazy variable with seven elements returned all seven. NumPy returns none.
- **Cause.** xarray's lazy indexing normalizes that start to -1, which then counts from the end. Its NetCDF engine does the same.
- **Fix.** The engine's lazy arrays replace each empty slice first.
- **Cost.** None.
- **Test.** `test_reversed_slice_that_starts_before_the_array_is_empty`.
