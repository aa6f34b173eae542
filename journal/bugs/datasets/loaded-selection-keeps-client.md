# A loaded selection kept the client of its closed dataset

Status: fixed

Found by the model tester `analysts`.

**Symptom.** A follower opened a container by name at each epoch, and kept `dataset.isel(y=0).load()`. Epoch 252 failed with "Too many open files".

**Cause.** xarray copies the close function to a selection. That function kept the released snapshot, and thus a client with its thread and descriptors.

**Fix.** It drops the snapshot once it has released it.

**Limit.** A variable that was never loaded still refers to its snapshot and client.

**Test.** `test_loaded_selection_of_a_closed_dataset_keeps_no_client` in `bindings/tests/test_xarray.py`.
