# The exact masking of packed integers missed markers

Status: fixed

- **Status: fixed** before its release.
- **Found by** the model tester `tasks`.
- **Symptom.** With a `float32` `scale_factor`, missing 32-bit integers read as numbers if `missing_value` was text, or had the other signedness under `_Unsigned`.
- **Cause.** The engine compared the elements with unconverted attributes.
- **Fix.** It compares them with the markers in the stored dtype.
- **Cost.** None.
- **Test.** `test_packed_integers_are_masked_in_their_stored_dtype`.
