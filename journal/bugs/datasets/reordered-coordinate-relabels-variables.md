# A dataset with a reversed `lat` relabelled the stored variables

Status: fixed

A model tester's lead, which repeated: `write_dataset` of `salinity` with descending latitudes replaced `lat`, so the stored `sst`
read as if the equator were at 70 degrees.

**Cause.** Only the lengths of shared dimensions were checked.

**Fix.** If a dataset has variables along a coordinate whose values it only reorders, `commit()` refuses while another array of
that dimension is untouched. Other new values, such as the next times, and a dataset of only the coordinate are ordinary updates.
As for lengths, one rank of several cannot check this.

**Cost.** One listing per call with such variables, and one read of each coordinate that other arrays use.

**Test.** `test_reordered_coordinate_does_not_relabel_other_variables` in `bindings/tests/test_dataset_round_trips.py`.
