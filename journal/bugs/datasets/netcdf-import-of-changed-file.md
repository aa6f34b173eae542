# `import_netcdf` committed values that the file never had

Status: fixed

Found by the model tester `connectors`.

| Symptom | Cause | Fix |
|---|---|---|
| A classic file that was truncated during the import was committed as zeros. | libnetcdf returns zeros beyond the end, and the size was checked only before. | Inode, size and times are compared after the last read. A change aborts the epoch. |
| After `cp` over a file that xarray had open, new values were committed with the old `scale_factor`. | HDF5 shares one cache among all opens of an inode in a process. | Such a file is imported from a temporary copy. |

**Rejected.** Refusing an open file, which is ordinary in a notebook. `nc_open_mem` on a mapping, where a truncation raises SIGBUS.

**Cost.** The copy's time and space, only for a NetCDF-4 file that the process has open.

**Tests.** `bindings/tests/test_netcdf_failures.py`.
