# `open_datatree` fails for a nested grid

Status: open

Found by the model tester of the connectors.

**Symptom.** With the arrays `sst` and `nest/sst` of different lengths, the call raises `ValueError: group '/nest' is not aligned with its parents`. A scalar `nest/time` beside a dimension `time` also prevents `group="nest"`.
The flat dataset opens.

**Cause.** `read_snapshot_schema` makes dimension names unique by their full paths and within one group, and shortens them afterwards. A fix must assign them after that, and know the ancestors' lengths.

**Test.** `test_tree_opens_with_a_nested_grid_of_another_length` in `bindings/tests/test_history.py`.
