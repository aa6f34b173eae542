# `import_netcdf` committed wrong values from its copy of an open file

Status: fixed

Found by the model tester `libraries`. [The copy](netcdf-import-of-changed-file.md) avoids a stale cache of HDF5.

| Symptom | Cause | Fix |
|---|---|---|
| A file that the process was writing had old and new values. | The newest values were in that cache, and not on the disk. | A file that is open for reading and writing is not copied. |
| A virtual dataset was committed as zeros. | Its sources are relative to the file, and a missing one reads as fill values. | A copy with a virtual dataset is refused. |

**Cost.** A file with a virtual dataset must be closed before its import.

**Tests.** `test_file_that_this_process_is_writing_is_read_with_its_cached_values` and `test_virtual_dataset_is_not_read_from_a_copy`
in `bindings/tests/test_netcdf_failures.py`.
