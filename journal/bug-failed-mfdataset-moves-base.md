# A failed `open_mfdataset` moves the base

Found by the model tester `encodings`.

**Symptom.** After the call had failed in `preprocess` or at a later source, a stale increment committed.

**Cause.** The base was [restored](bug-failed-open-dataset-moves-base.md) only if xarray closed the datasets, which it does for one
kind of failure.

**Fix.** An open lowers the base at once, and raises it only if the outermost call of xarray has returned (`_base_tracker.py`). xarray has
no hook for that, so the engine keeps the call's frame, and later checks whether its last instruction was a return. This replaces the
separate rules for `open_dataset`, `open_dataarray` and `load_dataset`.

**Cost.** Each such call starts a thread that drops the frame about 5 ms after its end. Until then, the local variables of the call and
of its callers stay alive. A failed open of an earlier epoch lowers the base.

**Failed attempt.** The engine observed the call's return with `sys.setprofile`. The model tester `iterators` showed that a debugger,
a profiler or a handled signal removes or disables that function. A successful call then set no base, which also lost an update, and
the function ended other profilers. It was removed.

**Tests.** `test_failure_in_xarray_after_the_engine_keeps_the_base` in `bindings/tests/test_base_rule.py`, and
`test_base_rule_matrix.py`. `test_open_mfdataset_moves_the_base_after_a_profiler_has_stopped` fails with the attempt.
