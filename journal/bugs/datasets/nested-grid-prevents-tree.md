# `open_datatree` failed for a nested grid

Status: fixed

Found by the model tester of the connectors.

**Symptom.** With the arrays `sst` and `nest/sst` of different lengths, the call raised `ValueError: group '/nest' is not aligned with its parents`. A scalar `nest/time` beside a dimension `time` also prevented `group="nest"`.

**Cause.** Dimension names were made unique by their full paths and within one group, and shortened afterwards.

**Fix.** A tree renames a dimension, with its coordinate, to `<name>_<length>` if an ancestor has another length or, as a second model tester showed, other labels. `group=` and `open_groups` keep the names that they had. A shortened name avoids the group's scalars.

**Limit.** xarray's own back ends still refuse such a tree in an export or the mount, as for any NetCDF file; `open_groups` reads it.

**Tests.** `test_tree_opens_with_a_nested_grid_of_another_length` and the two after it in `bindings/tests/test_history.py`.
