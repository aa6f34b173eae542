# A variable of a dataset that a Dask task opened loses its pin

Status: open. Found by the model tester `libraries`.

**Symptom.** A task returns `open_dataset(container, chunks={})["t"]`. After later commits, reading it raises `SnapshotReleasedError`.

**Cause.** The worker keeps the pin only if the dataset's close function is pickled, and xarray drops that from derived objects.

**Rejected.** Keeping the pin whenever the snapshot is pickled: such an object cannot be closed, so each would retain an epoch until
the worker exits. Pinning again at unpickling: that blocks Dask's event loop, which [has shut workers down](bug-dask-workers.md).

**Test.** `test_variable_that_a_task_returns_keeps_its_pin` in `bindings/tests/test_dask_workers.py`, expected to fail.
