# A failed `open_mfdataset` moves the base

Found by the model tester `encodings`.

**Symptom.** After the call had failed in `preprocess` or at a later source, a stale increment committed.

**Cause.** The base was [restored](bug-failed-open-dataset-moves-base.md) only if xarray closed the datasets, which it does for one
kind of failure.

**Open.** The base moves when each source is opened, or is sent to a Dask worker. xarray has no hook for the end of the call.

**Failed attempt.** The engine observed the call's return with `sys.setprofile`. The model tester `iterators` showed that a debugger,
a profiler or a handled signal removes or disables that function. A successful call then set no base, which also lost an update, and
the function ended other profilers. It was removed.

**Not tried.** Keeping the call's frame, and checking at the next `open_epoch` whether its last instruction was a return.

**Tests.** The expected failures of `test_failure_in_xarray_after_the_engine_keeps_the_base` in `bindings/tests/test_base_rule.py`.
`test_open_mfdataset_moves_the_base_after_a_profiler_has_stopped` fails with the attempt.
