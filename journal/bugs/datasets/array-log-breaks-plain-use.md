# The log of an epoch's arrays broke plain use

Status: fixed

Found by the model tester of the fixes to the clients. The [log](../../design/coordinate-log.md) caused these, and no release had them.

| Symptom | Cause | Fix |
|---|---|---|
| A dataset that repeated a small, unchanged coordinate of its epoch was refused. | Other arrays had used the budget, or the coordinate was a Dask array, or had three dimensions. | Any array can be copied, and one beyond the budget leaves a sample. |
| The commit failed once the source of a large Dask coordinate was closed. | The log kept it lazy. | `write_dataset` computes it or its sample. |
| Each aborted checkpoint kept up to 32 MiB, and its order of a coordinate refused the later ones. | Only a later commit dropped a log. | Each way to learn of a decision drops it. |
| `require_array` raised `ValueError` for 2^63 bytes or more. | NumPy cannot describe such a shape. | The log has no values for it. |

The tester also found that the [new handling of two markers](engine-result-cannot-be-written.md) dropped a `float64` `missing_value` of 1e20 beside that `_FillValue` in `float32`. Markers are now compared in the stored dtype.

**Tests.** `bindings/tests/test_array_log.py`, and `test_markers_that_round_to_one_element_are_both_kept` in `bindings/tests/test_decoding_defects.py`.
