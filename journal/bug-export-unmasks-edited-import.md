# The export of an edited import turned missing elements into data

- **Status: fixed** for imports after 0.5.0.
- **Found by** the model tester `modellers`.
- **Symptom.** An imported `float32` variable had the `float64` attribute `missing_value = 1e20`, from the file or from a later
  assignment. A punched element was NaN in the engine, and 1e20 after `export_netcdf`.
- **Cause.** The export kept the type of every imported attribute, to reproduce the file. Readers of a file do not round a marker.
- **Fix.** If the dtype rounds a marker, the import stores a digest of the marker and the values. The export keeps the type only while
  that digest is unchanged. Converting always would be simpler, but would no longer reproduce an unchanged file.
- **Limit.** An earlier import has no digest, so its markers keep their types. Import it again, or assign a marker of the array's dtype.
- **Cost.** The import and the export read such a variable once more for each rounded marker.
- **Test.** `test_rounded_marker_is_converted_once_its_variable_changes`.
