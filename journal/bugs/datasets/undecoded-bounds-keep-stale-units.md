# Undecoded bounds kept units that the user had corrected

Status: fixed

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

**Symptom.** A user opened a dataset with `decode_times=False`, corrected the units of `time`, and wrote it back. `time_bnds` kept
the old units.

**Cause.** The engine passes `decode_times` to xarray as a mapping by variable, which is true, so xarray copied the units to the bounds.

**Fix.** It passes `False` if no variable is decoded. Bounds that are numbers beside a decoded time had the opposite bug: they
followed whatever units the write chose. They now keep those of the time's `encoding`, and are refused if it has none.

Bounds that `write_dataset` encodes get a copy of their times' units, which had the same effect. Their layout now records that, and
`decode_times=False` omits the copy while it equals the original.

**Rejected.** Storing no copy: it protects the bounds if a later write replaces only the times, also where that write
[cannot see them](rewritten-time-moves-bounds.md).

**Old data.** The array API and the exports show the copy, as does the engine for bounds that 0.5.0 or earlier wrote. Units that are shown
must be corrected too, so `write_dataset` refuses undecoded bounds whose `units` or `calendar` differ from their undecoded times'. No reader could decide instead,
since old data does not record whether the units are a copy. The cost is that bounds with other units on purpose must be decoded to be written back.

**Failed attempt.** Omitting equal units from all bounds that were not imported fixed old data. It also removed the `units` that a user had set on
numeric bounds, so such a dataset no longer read back as written. Earlier releases stored both cases alike.

**Tests.** The two `test_undecoded_bounds_*` in `bindings/tests/test_time_bounds.py`, and
`test_bounds_that_write_dataset_encoded_follow_corrected_time_units`. The two tests after that cover the refusal and its remedies.
