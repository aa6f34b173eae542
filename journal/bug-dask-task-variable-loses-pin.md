# A variable of a dataset that a Dask task opened lost its pin

Found by the model tester `libraries`.

**Symptom.** A task returned `open_dataset(container, chunks={})["t"]`. After later commits, reading it raised `SnapshotReleasedError`.

**Cause.** The worker kept the pin only if the dataset's close function was pickled, and xarray drops that from derived objects.

**Fix.** Pickling such a snapshot makes the worker keep it under a lease of five rounds of a minute. A background thread of each
process with a copy renews the lease through Dask. Closing the dataset still ends the pin at once.

**Rejected.** Keeping the pin without a lease: each such object would retain an epoch until the worker exits. Pinning again at
unpickling: that blocks Dask's event loop, which [has shut workers down](bug-dask-workers.md).

**Cost.** An unclosed pin lasts about 6 minutes longer than its last copy. The message log of a scheduler in the client's process
can hold a copy from a graph that a task has submitted. If the worker exits, or the client alone is paused for 5 minutes, reads
still raise `SnapshotReleasedError`.

**Test.** `test_variable_that_a_task_returns_keeps_its_pin` in `bindings/tests/test_dask_workers.py`. As an expected failure it
waited for the pin to end before it read, which no fix could pass. It now runs more rounds than a lease has, and waits afterwards.
The three tests marked `LEASE_BUG` show the remaining cases, and are expected to fail.

**Also open,** found by the model tester `iterators`, with expected failures in `bindings/tests/test_dask_workers.py`. No fix was tried.

- A client's copy from `get_dataset` or from its own pickle never renews the lease, because `_Lease` takes that process for a
  scheduler. Testing the thread may tell them apart.
- With `scheduler="processes"`, the pool process that holds the pin of `open_mfdataset(parallel=True)` exits before the call returns.
