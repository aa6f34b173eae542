# A failed `open_mfdataset` moved the base

Found by the model tester `encodings`.

**Symptom.** After the call had failed in `preprocess` or at a later source, a stale increment committed.

**Cause.** The base was [restored](bug-failed-open-dataset-moves-base.md) only if xarray closed the datasets, which it does for one
kind of failure.

**Fix.** The base moves only when `open_mfdataset` returns a dataset. xarray has no hook there, so the engine observes the return
with `sys.setprofile`. An existing profile function still receives its events, and is restored.

**Rejected.** Moving the base early and restoring it from that function: Ctrl-C inside a profile function removes the function.

**Cost.** A Python callback for each function call in the rest of `open_mfdataset`. On Python 3.11, `cProfile` omits that part.

**Open.** With `parallel=True` and Dask's threaded or synchronous scheduler, the base still moves when each source is opened.
A pool thread has no frame of the caller, and nothing is pickled.

**Tests.** `test_failure_in_xarray_after_the_engine_keeps_the_base` in `bindings/tests/test_base_rule.py`, whose last case is
expected to fail, and `test_open_mfdataset_keeps_the_profile_function`.
