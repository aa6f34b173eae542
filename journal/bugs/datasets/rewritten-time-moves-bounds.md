# Rewriting `time` moved the stored `time_bnds` by 150 years

Status: fixed

Found by the model tester `connectors`, with equal `time` values after `drop_encoding()`.

**Cause.** Bounds inherit their coordinate's units, and nothing looked at stored variables outside the dataset.

**Fix.** Before it replaces a time variable, a write looks up its bounds in this rank's earlier datasets and in the newest snapshot,
and gives them the units and calendar that they inherited. With several ranks other than Dask workers it refuses, since another may be replacing the bounds.
It does not see attributes of an earlier epoch that is still undecided, or those set through the array API in the same epoch.

**Rejected.** Adding the units at the import: the export would not reproduce the file, and existing containers would stay exposed.

**Cost.** One or two attribute reads per time variable, without a pin.

**Test.** `test_stored_bounds_keep_their_values_if_the_time_units_change` in `bindings/tests/test_dataset_round_trips.py`.
