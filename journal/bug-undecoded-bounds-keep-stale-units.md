# Undecoded bounds kept units that the user had corrected

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

**Symptom.** A user opened a dataset with `decode_times=False`, corrected the units of `time`, and wrote it back. `time_bnds` kept
the old units.

**Cause.** The engine passes `decode_times` to xarray as a mapping by variable, which is true, so xarray copied the units to the bounds.

**Fix.** It passes `False` if no variable is decoded. Bounds that are numbers beside a decoded time had the opposite bug: they
followed whatever units the write chose. They now keep those of the time's `encoding`, and are refused if it has none.

**Cost.** None. Bounds that `write_dataset` has encoded have units of their own, which the user sees and must correct too.

**Tests.** The two `test_undecoded_bounds_*` in `bindings/tests/test_time_bounds.py`.
`test_bounds_that_write_dataset_encoded_follow_corrected_time_units` is expected to fail.
