# A persisted Dask dataset lost its pin

Status: fixed

- **Found by** a model tester who checked the promises of 0.8.0.
- **Symptom:** after `dataset = xarray.open_dataset(...).persist()` and two more checkpoints, queued tasks failed with `snapshot_released`. So did a recomputation after the loss of a worker.
- **Cause:** the persisted dataset holds only futures, so the original was garbage-collected, which released its pin.
- **Fix:** the first pickling takes a [lease](../../design/ordinary-pins.md#dask), which the scheduler's and the workers' copies renew.
- **Tests:** the `test_persisted_variable_*` tests in `bindings/tests/test_dataset_pins.py`.
