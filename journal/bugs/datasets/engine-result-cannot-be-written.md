# `write_dataset` refused what the engine had returned

Status: fixed

A lead of the model tester of the clients and connectors.

**Symptom.** A masked `bool`, integers with an integer `scale_factor`, and a variable with two markers could not be written back. The result of `groupby_bins` raised a `TypeError` that named no variable.

**Cause.** xarray's decoder leaves an `encoding` that its own encoder cannot apply. The test for dates ran before that of the dtype.

**Fix.** The first two are stored as decoded, and the third with its first marker. The values are verified as before. A pandas dtype is refused by name.

**Test.** `test_dataset_of_the_engine_can_be_written_again` and the next in `bindings/tests/test_decoding_defects.py`.
