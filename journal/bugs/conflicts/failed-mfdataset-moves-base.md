# A failed `open_mfdataset` moves the base

Status: fixed

Fixed in 0.9.0, where [`read_epoch`](../../design/read-epoch.md) replaces the base rule; see `bindings/tests/test_conflicts.py`. The rest describes 0.8.0.

Found by the model tester `encodings`.

**Symptom.** After the call had failed in `preprocess` or at a later source, a stale increment committed.

**Cause.** The base was [restored](failed-open-dataset-moves-base.md) only if xarray closed the datasets, which it does for one
kind of failure.

**Fix.** An open lowers the base at once, and raises it only if the outermost call of xarray has returned (`_base_tracker.py`). xarray has
no hook for that, so the engine keeps the call's frame, and later checks whether its last instruction was a return. This replaces the
separate rules for `open_dataset`, `open_dataarray` and `load_dataset`.

**Regression in 0.6.0.** A thread dropped the frame about 5 ms after its end. Until then it kept its callers' local variables alive, so a file
that a caller had left unclosed could be read short. A hook now drops the frame as it returns or unwinds (`_frame_events.py`):
`sys.monitoring`, or in Python 3.11 a profile function if none is set. The frame still decides if the hook's notification is lost.

**Cost.** Each such call starts a thread. In Python 3.11, the rest of the call runs under the profile function. A failed open of an earlier
epoch lowers the base.

**Open.** In Python 3.11, the delay remains under a profiler and with `parallel=True`: a thread has one profile function, which no other
thread can set for it. Two cases of `test_open_does_not_keep_the_variables_of_its_caller` are expected to fail.

**Failed attempt.** The engine observed the call's return with `sys.setprofile`. The model tester `iterators` showed that a debugger,
a profiler or a handled signal removes or disables that function. A successful call then set no base, which also lost an update, and
the function ended other profilers. It was removed.

**Tests.** `test_failure_in_xarray_after_the_engine_keeps_the_base` in `bindings/tests/test_base_rule.py`, and
`test_base_rule_matrix.py`. `test_open_mfdataset_moves_the_base_after_a_profiler_has_stopped` fails with the attempt.
