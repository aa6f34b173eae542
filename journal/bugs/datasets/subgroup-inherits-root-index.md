# `open_datatree` labelled a nest's subgroup with the root's coordinate

Status: fixed

Found by the model tester of the clients and connectors. The [fix for nested grids](nested-grid-prevents-tree.md) caused it.

**Symptom.** A variable of `nest/ice` on the dimension `nest/x` had the labels of the root's `x`. With another length, it had none.

**Cause.** The subgroup was compared by name with its ancestors, after the nest's dimension had been renamed.

**Fix.** A dimension takes its name from the nearest ancestor that has the same stored path.

**Test.** `test_subgroup_has_the_coordinate_of_its_stored_dimension` in `bindings/tests/test_history.py`.
