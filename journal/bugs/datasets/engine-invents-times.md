# The xarray engine returned invented dates and durations

Status: fixed

Found by the model tester `connectors`. All three causes are in xarray's coders.

| Symptom | Cause | Fix |
|---|---|---|
| A missing `noleap` time read as the reference date. | The mask of `cftime.num2date` is dropped. | The engine's coder decodes only the valid elements. That also restores the range check, which a NaN disables. |
| With Dask chunks, 2300 read as 1715. | The dtype came from the first and last elements, but each block chose its own. | It comes from the minimum and maximum, and a block that does not fit raises an error. |
| Missing integers with `units = "days"` read as the minimum of int64. | They are masked for a conversion to durations that does not follow. | The engine turns that conversion off where it would not happen. |

**Cost.** Opening a dataset reads its standard-calendar time variables of up to 4,194,304 elements.

**Tests.** `bindings/tests/test_dataset_round_trips.py`.
