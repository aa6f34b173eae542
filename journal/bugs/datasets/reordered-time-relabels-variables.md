# A reversed time coordinate relabelled the stored variables

Status: fixed

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

**Cause.** The [check for a reordered coordinate](reordered-coordinate-relabels-variables.md) compared stored numbers. xarray
counts from the first time, so reversed times were other numbers. Other units or packing hid a reordering too.

**Fix.** The check compares the values as the engine decodes them.

**Cost.** Both versions of each such coordinate are decoded.

**Test.** `test_reordered_coordinate_is_found_in_another_encoding` in `bindings/tests/test_dataset_round_trips.py`.
