# `write_dataset` verified with another decoding than readers use

Status: fixed

Found by the model tester `connectors`. `datetime64[us]` values were committed, and then read as NaT, shifted by 512 ns, or raised
`OverflowError`. A value that was packed to a `_FillValue` in `attrs` read as NaN.

**Cause.** The check decoded in the input's resolution, and without the variable's own attributes. Readers decode in nanoseconds,
with all attributes.

**Fix.** It decodes with xarray's defaults, as readers of the exports do, and with the engine's coder, each with all attributes.
If neither the given nor xarray's own units are exact, times are stored as integers since 1970, from which every nanosecond offset fits.

A missing time beside `cftime` objects, which xarray cannot encode, is stored as an integer `_FillValue`. The engine reads it as
missing, and xarray's own coder raises an error instead of returning the reference date.

**Cost.** Times are decoded twice, and a Dask array of `cftime` objects is computed in the calling process. `cftime` values that need more than the 53 bits of xarray's default decoding are refused.

**Tests.** `test_random_times_are_exact` and `test_packing_that_moves_a_value_to_or_from_a_marker_is_refused` in
`bindings/tests/test_dataset_round_trips.py`.
