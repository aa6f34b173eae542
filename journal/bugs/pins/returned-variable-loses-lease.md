# A variable that passed through the client and a second task lost its pin

Status: fixed

0.9.0 has [replaced this mechanism](../../design/ordinary-pins.md) and its tests.

Found by the model tester `encodings`.

**Symptom.** About 6 minutes after the client had dropped the first task's result, reading the second raised `SnapshotReleasedError`.

**Cause.** The client pickled its [lease](dask-task-variable-loses-pin.md) as `None`, so nothing derived from that copy renewed it.

**Fix.** Each pickle has the lease. A worker renews one that came from a client. A scheduler only forwards it, since its logs would
keep the pin indefinitely.

**Cost.** The pin also lasts while a worker keeps a task that has the variable as an argument.

**Test.** `test_variable_that_the_client_passes_on_keeps_its_pin` in `bindings/tests/test_dask_workers.py`.
