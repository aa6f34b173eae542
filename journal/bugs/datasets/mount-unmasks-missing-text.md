# Missing text was data in a `char` variable

Status: fixed

Found by the model tester of the connectors. The mount showed 1,400,000 strings as `char`, and xarray returned the marker `_` for the missing ones. The export
did the same for other encodings than UTF-8, and both missed all but one marker of byte strings.

**Cause.** Readers return a `char` variable's `_FillValue` as bytes and other attributes as text, and compare both with the elements.

**Fix.** Encoded text has its markers in `missing_value`. Byte strings have their one marker in `_FillValue`; with several, they are declared as Latin-1, as in
the Zarr export.

**Test.** `test_missing_text_stays_missing_as_characters` and `test_marked_element_stays_missing` in `bindings/tests/test_mount_netcdf.py`.
