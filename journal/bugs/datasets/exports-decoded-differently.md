# The engine and the exports disagreed on missing values and packing

Status: open

Wrong values are fixed; a time array with a missing `cftime` date stays undecoded. Found by the model tester `connectors`.

| Symptom | Cause | Fix |
|---|---|---|
| `missing_value = 1e20` on `float32` was data in NetCDF, and `_FillValue = "NA"` on bytes was data in the engine. | Each reader converted other markers to the array's type. | All convert every marker by one rule, which also covers `_Unsigned`. |
| `_FillValue = -99999999` on `float32` was ignored. | Only floating-point markers could round. | Integers round too. |
| Missing integers with `units = "days"` read as the minimum of int64 in both exports. | xarray masks them for a conversion to durations that does not follow, unless they are packed. | The exports add a `scale_factor` of 1. An imported variable keeps its attributes in NetCDF. |
| An infinite `missing_value` beside a `_FillValue` was data in Zarr. | Of the two, only `_FillValue` can be infinite in JSON. | They swap roles. Two such markers still cannot be expressed. |
| netCDF4 masked an unmarked `uint8` 255 in the NetCDF export. | It is the default fill value. | Unmarked byte variables have no fill mode. netCDF4 masks the default of wider types, such as 65,535, in any mode; xarray does not. |
| An `int64` next to its marker was masked. | xarray compares in `float64`. | The engine raises an error. |

Archives of earlier releases are [brought to these rules](../archives/export-confirms-unsynced-archive.md) when an export resumes. No other cost.

**What remained in 0.5.0.** The exported bytes are exact, but xarray's own coders read them. JSON has no `float32`, so a Zarr export is
unpacked in `float64`: 271.3499939 instead of 271.3500061. xarray takes the dtype from the Python type of the attribute, so no
attribute can select it. Unpacking in `float64` in the engine would change the results of existing programs, and disagree with the
NetCDF export instead. Zarr's scaling codecs divide where CF multiplies, so they round differently too. It also keeps its [defects with missing times](engine-invents-times.md) and masked `int64`. Exporting
decoded values would avoid this, but `import` could then not restore the stored ones from the same files.

**A second attempt**, with xarray 2026.9, found no fix either:

| Option | Result |
|---|---|
| A codec that divides in `float32`, computed with NumPy | 9,562 of the 65,536 `int16` values differ from the engine's, for 0.01 and 273.15. |
| Codecs that divide in `float64`, round to `float32` and then add | Equal for those constants, but not for 14 of 200 random scale factors. Every reader would also need these codecs, which are outside the core specification. |
| NaN or infinity as the missing `noleap` time | xarray returns the reference date. |
| An integer marker, or an unmarked number out of range | xarray raises an error, so the whole export no longer opens if that is a first or last element. |

xarray's coder has no way to return a missing `cftime` element, so no metadata can produce one. The packed values differ by at most
0.00005 at a step of 0.01, and the export's are the unrounded ones.

**The third attempt** changes the representation instead of the metadata:

- An array that xarray unpacks in `float32` is exported unpacked. Its stored elements go to private files, which `import` reads,
  since unpacking is not always reversible. Such an archive has format version 2; a resumed one of version 1 stays packed.
- The process that completes an export reads its time arrays. One that has a missing element and needs `cftime` gets `SINCE` in
  its units. xarray then returns numbers with NaN, and `cftime` still accepts the units.

**Cost.** A packed `int16` array takes 6 bytes per element instead of 2. Time arrays are read once more.

**The fourth attempt** covers masked `int64` values, and the missing `cftime` elements of a NetCDF export:

- Both exports read their masked 64-bit arrays. If `float64` would change a value and no element is missing, they omit the markers.
- Otherwise they use that xarray masks in the type of `scale_factor`. In Zarr, the list `[1]` gives exact Python integers and NaN. NetCDF
  has no such type, so `export_netcdf` refuses that variable. xarray cannot save the Zarr variable with its encoding.
- An `int64` factor of 1 in NetCDF was reverted. xarray 2026.9 raised an error for it, but 2025.1.2 returned missing elements as numbers.
- The NetCDF export uses `SINCE` too; UDUNITS-2 accepts it. Private attributes let the import undo each change. The first
  version lost omitted markers and the inheritance of bounds, as the model tester `archives` found.
- An imported variable whose values have the digest of the import keeps its attributes, so that the export reproduces the file.

**Cost.** Both exports and `import_netcdf` read time arrays and masked 64-bit arrays once more, and those with a defect up to three times.

**Saving those integers** has no fix in the export. xarray's decoder gives exact integers beside NaN only with a `scale_factor`, which stays in the
encoding, and its encoder divides by it in floating point. The `TypeError` thus replaces the rounded values that 0.6.0 let it save. With xarray 2026.9 and 2**60 + 1:

| Representation | Read | Saved |
|---|---|---|
| `scale_factor = [1]`, as exported | exact | `TypeError`; rounded after `drop_encoding()`; exact if opened with `mask_and_scale=False` |
| none, `scale_factor = null`, or `add_offset = [0]` | rounded | rounded |
| `scale_factor = 1` | `ValueError` | |
| decimal strings with a `missing_value` | text, not numbers | text; NetCDF loses the mask |

**The fifth attempt** covers three markers that stayed unmasked:

- With two markers that are infinite or not real, the Zarr array has NaN in their place, and the stored elements go to private files. Such an archive has format version 4.
  The JSON number `1e999` is infinite to Python, but nlohmann's parser, which this project uses too, refuses the whole document.
- The Zarr export and the mount convert a marker of text with `iconv`. The mount had omitted such an array. A name of a codec that only Python knows, such as `mac_roman`, remains.
- An imported `float32` factor under which xarray misses a marker is widened in the mount, and in the export once the variable has changed. An import of 0.9.0 has no digest, and counts as changed.

**Cost.** An array with two such markers takes twice its size, and 0.9.0 refuses its archive. The import and the export read a variable with such a factor once more.

**Limit.** xarray misreads an unchanged imported variable as it misread the imported file.

**Tests.** `bindings/tests/test_dataset_round_trips.py`, `bindings/tests/test_decoding_defects.py` and `bindings/tests/test_zarr_decoding.py`.
`test_dates_beside_a_missing_cftime_element_are_decoded` is expected to fail, as is `test_masked_integers_of_zarr_are_saved_exactly` with masking.
