# The import of an edited NetCDF export changed which elements are missing

Status: fixed

- **Found by** the model tester `downloads`.
- **Symptom:** an `int64` element that netCDF4 had masked in an export was valid after `import_netcdf`, and the next export was refused.
- **Cause:** the export [omits an unused marker](../datasets/exports-decoded-differently.md), so netCDF4 wrote the default one. The import restored
  the omitted marker without checking the values. No release did that.
- **Fix:** if an element equals the default marker, that becomes the `_FillValue`, which an export of the unchanged variable omits again.
  Otherwise the import restores each omitted marker that no element equals.
- **Cost:** the import reads such a variable up to three more times.
- **Test:** `test_edited_export_keeps_its_mask` in `bindings/tests/test_decoding_defects.py`.
