# NetCDF conversions refused valid data, and kept a failed file's space

Status: fixed

Found by the model tester `connectors`.

| Symptom | Cause | Fix |
|---|---|---|
| A variable with a `_FillValue` of another type and a `missing_value` aborted the import's epoch. | The array API's check of `_FillValue` against `fill_value` ran after the first update. | Datasets skip that check: their `fill_value` is derived from these attributes. |
| A variable above the classic format's size limit was refused. | The error of `nc_enddef` was not translated, so it missed the fallback to NetCDF-4. | It is translated. |
| After a failed export, the file system stayed full. | A failed `nc_close` leaves the descriptor of the deleted file open. | The file is truncated. The descriptor still leaks. |

No cost.

**Tests.** `bindings/tests/test_netcdf_failures.py`.
