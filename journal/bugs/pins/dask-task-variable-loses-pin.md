# A variable of a dataset that a Dask task opened lost its pin

Status: fixed

0.9.0 has [replaced this mechanism](../../design/ordinary-pins.md) and its tests.

Found by the model tester `libraries`.

**Symptom.** A task returned `open_dataset(container, chunks={})["t"]`. After later commits, reading it raised `SnapshotReleasedError`.

**Cause.** The worker kept the pin only if the dataset's close function was pickled, and xarray drops that from derived objects.

**Fix.** Pickling such a snapshot makes the worker keep it under a lease of five rounds of a minute. A background thread of each
process with a copy renews the lease through Dask. Closing the dataset still ends the pin at once.

The model tester `iterators` showed that the pin still ended with `scheduler="processes"` and for a copy from `get_dataset`. It also
ended when the worker exited, or the client was paused for 5 minutes. A process that receives such a snapshot now takes a pin of its own
(`_copy_pin.py`), in a thread if it unpickles in an event loop. A scheduler is recognized by its frames, and holds neither pin nor lease.
A process with only closed workers no longer counts as a worker, which had let its tasks release its pin.

**Rejected.** Keeping the worker's pin without a lease: each such object would retain an epoch until the worker exits.

**Cost.** One more pin per receiving process. An unclosed pin lasts about 6 minutes longer than its last copy.

**Copies on the scheduler.** The pin also ended after 6 minutes if the only copy was a published pickle, or the argument of a pending task.
Before a lease expires, its worker now asks the scheduler. That searches the published pickles for the token, and reports the leases that it has
unpickled with [a graph that is unfinished](pending-task-keeps-unrelated-pin.md). It cannot simply pin those, since its logs keep tasks
that have ended. The worker is the only holder, so its exit ends the pin.

**Tests.** `test_variable_that_a_task_returns_keeps_its_pin`, and `test_published_variable_keeps_its_pin` and the six after it, in
`bindings/tests/test_dask_workers.py`.
