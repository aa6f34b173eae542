# An assignment stored masked elements as data

Status: fixed

Found by the model tester `connectors`.

**How it showed.** Assigning a masked Dask array, or a list of netCDF4 variables, stored the marker -999 as a value.

**Cause.** Dask's `__array__` drops the mask, and the items of a sequence counted as masked only by their type.

**Fix.** A Dask array is computed first. The items of any sequence are converted one by one if one of them has its own `__array__`.

**Cost.** Such a sequence is converted in Python, per item.

**Test.** `bindings/tests/test_masked_sources.py`.
