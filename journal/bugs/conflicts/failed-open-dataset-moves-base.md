# An `open_dataset` that failed in xarray moved the base

Status: fixed

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

**Symptom.** After `open_dataset(container, chunks="auto")` had raised an error, a stale increment committed.

**Cause.** The engine [moved the base](base-moves-without-a-read.md) as its own last step. xarray then still builds indexes and
Dask arrays, and `load_dataset`, `open_dataarray` and `open_mfdataset` can fail later still.

**Fix.** The base moves when xarray gives the close function to the final dataset, which is the last step of `open_dataset`. It is
restored if xarray closes the dataset while it handles an exception, and does not move for a dataset that `open_dataarray` will refuse.

**Rejected.** Moving it at the first read of a variable: a caller can increment an attribute, which is no read.

**Cost.** This depends on the order of xarray's internal steps, which the tests check. `open_mfdataset` needed
[another fix](failed-mfdataset-moves-base.md), which has replaced this one.

**Tests.** `test_failure_in_xarray_after_the_engine_keeps_the_base` and the one after it, in `bindings/tests/test_base_rule.py`.
