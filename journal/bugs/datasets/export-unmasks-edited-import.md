# The export of an edited import turned missing elements into data

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `modellers`.
- **Symptom.** An imported `float32` variable had the `float64` attribute `missing_value = 1e20`, from the file or from a later
  assignment. A punched element was NaN in the engine, and 1e20 after `export_netcdf`.
- **Cause.** The export kept the type of every imported attribute, to reproduce the file. Readers of a file do not round a marker.
- **Fix.** If the dtype rounds a marker, the import stores a digest of the marker and the values. The export keeps the type only while
  that digest is unchanged. Converting always would be simpler, but would no longer reproduce an unchanged file.
- **Second fix.** An import of 0.5.0 or earlier has no digest, so nothing shows whether it was edited. Its marker is converted if it marks
  an element. The export then agrees with the engine, but that attribute can have another type than in the unchanged file.
- **Cost.** The import and the export read such a variable once more for each rounded marker.
- **Tests.** `test_rounded_marker_is_converted_once_its_variable_changes` and
  `test_rounded_marker_of_an_import_without_a_digest_masks_its_elements`.
