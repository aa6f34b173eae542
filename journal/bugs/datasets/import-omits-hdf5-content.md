# `import_netcdf` omitted parts of HDF5 files

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `modellers`, with files from h5py.
- **Cause.** The import trusted libnetcdf's view of a file that libnetcdf had not written. It now compares that view with HDF5's.

| Symptom | Fix |
|---|---|
| A dataset of shape (2, 5) on a dimension scale of length 4 committed as (2, 4). | refused |
| A scale on only one axis raised `KeyError`, and a scalar scale ended the process with SIGSEGV. | refused; the second before `nc_open` |
| A fixed-length string ended at its first NUL. | refused, also in an attribute |
| The attributes `NAME` and `CLASS` vanished from objects that are no dimension scale. | imported, and exported by a rename in HDF5 |
| The root attribute `g/a` was overwritten by the attribute `a` of group `g`. | refused |

- **Regressions,** found by the model tester `increments` and fixed: the export refused an imported `CLASS`, and a classic file whose
  data contained HDF5's signature was refused.
- **Cost.** Two more passes over the objects of a NetCDF-4 file, and one more read of its fixed-length strings. Not measured.
- **Tests.** Seven in `bindings/tests/test_netcdf_failures.py`, from `test_dataset_that_exceeds_its_dimension_scales_is_refused` on.
