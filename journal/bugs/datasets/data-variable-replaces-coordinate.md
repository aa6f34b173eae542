# A data variable replaced the coordinate of stored arrays

Status: fixed

Found by the model tester of the clients and connectors.

**Symptom.** After `isel(z=0).reset_coords()`, the scalar `depth` replaced `depth(z)`, and all levels of the stored variables had the label 5 m. A reversed `lon` did the same.

**Cause.** The check asked only which variables are coordinates in the new dataset.

**Fix.** It also covers each variable that replaces a dimension coordinate, or an array that an omitted one names in `coordinates`.

**Limit.** If the variable keeps its dimensions, the call reads the attributes of only eight omitted arrays per list of dimensions, and of none if the dataset has their indexes. A coordinate that gains a dimension counts as new values.

**Test.** `test_data_variable_does_not_replace_a_coordinate` and the next in `bindings/tests/test_coordinate_changes.py`.
