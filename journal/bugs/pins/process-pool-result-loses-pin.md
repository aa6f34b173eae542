# A dataset from a process pool lost its pin

Status: fixed

0.9.0 has [replaced this mechanism](../../design/ordinary-pins.md) and its tests.

- **Status: fixed.**
- **Found by** the model tester `tasks`, in an [earlier fix](dask-task-variable-loses-pin.md).
- **Symptom.** With `scheduler="processes"`, an open dataset raised `SnapshotReleasedError` if the pool forked, or the caller ran an event loop.
- **Causes.** A forked task has its parent's frames, so it was not recognized. In an event loop, the caller pinned only after the pool had exited.
- **Fix.** Only the child's frames count, and the caller waits for the pin of a pool's result.
- **Cost.** That wait blocks the event loop, as `compute()` already does.
- **Tests.** `test_dataset_that_a_forked_pool_opened_keeps_its_pin` and the one after it.
