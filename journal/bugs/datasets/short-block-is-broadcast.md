# `write_dataset` broadcast a short Dask block, and unmasked text that had its own marker

Status: fixed

Found by the model tester of the clients and connectors.

**Symptom.** A task that returned one record instead of four stored it four times. Text with a `_FillValue` and a `None` got a new marker, so the elements of the old one became data.

**Cause.** Dask does not check a block's shape, and an array's assignment broadcasts. The encoding of text always chose its own marker.

**Fix.** Each block's shape is checked, and `None` is stored as the variable's marker.

**Tests.** `test_short_dask_block_is_refused` and `test_missing_text_gets_the_marker_of_its_variable` in `bindings/tests/test_dataset_round_trips.py`.
