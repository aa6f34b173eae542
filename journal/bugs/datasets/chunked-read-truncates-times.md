# Times depended on the Dask chunks of a read

Status: limit

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

xarray chooses how to decode each block from that block's values.

| Symptom | Cause | Fix |
|---|---|---|
| With `time_unit="s"`, or durations of that resolution, 7.5 s read as 7 s. | A block got a finer dtype than the variable, and Dask cast it. | The dtype comes from all elements, and a block that does not fit raises an error. Durations have an exact coder too. |
| Beside the year 2200, a time in `days since 1850` was off by 512 ns in a chunk of its own. | cftime decoded the whole variable, and pandas the chunk. | The variable's range selects the library. |
| Integer microseconds were rounded far from the reference date. | The fallback to cftime converts to `float64`. | The engine passes integers. |
| A fraction in one `float32` duration rounded the others. | All are scaled in `float32` while any has a fraction. | Elements are decoded in groups that need the same scaling. |
| With a coarser `time_unit`, times that need nanoseconds differed from the default's. | xarray then scales them in several steps. | They are decoded as by default. |

**Cost.** Opening reads durations coarser than nanoseconds, of up to 4,194,304 elements.

**Limit.** If a coarser resolution suffices, the default can still differ from it, by 1,536 ns in one test. For example, 4733510401.0 `seconds since 1850-01-01` is
00:00:00.999999488 by default, and 00:00:01 with `time_unit="s"`. xarray gives the same two results for a NetCDF file, so the engine can
agree with xarray or with itself, but not with both. An exact default would no longer align with the times of the imported file
or of the exports, and would change times that `write_dataset` has stored and verified with xarray's rounding.
Rounding like the default would make the exact setting inexact. The engine keeps agreeing with xarray, and warns if a coarser `time_unit` gives other times than the default.
The default itself does not warn: a mismatch needs a dataset with the other setting, and most programs have none.

**Failed attempt.** The default decoded with `time_unit="s"` and converted the result. Both settings then agreed, but subtracting a NetCDF file
from its own import silently dropped 10 of 20 times, which no longer aligned. That is worse than the difference.

**Tests.** `test_chunks_keep_the_resolution` and the two after it, in `bindings/tests/test_time_decoding.py`.
`test_time_unit_that_changes_the_rounding_warns` covers the limit.
