# `open_mfdataset(parallel=True)` hid a conflict

Found by the model tester `encodings`.

**Symptom.** With a `distributed.Client`, an increment of the dataset overwrote another run's later commit. If the caller had an
older base, each retry aborted instead.

**Cause.** The worker moved the base of its unpickled copy of the container.

**Fix.** A container that `open_mfdataset` sends to a worker first takes the requested epoch as its base. The worker opens that epoch or a
later one.

**Rejected.** Bounding the base by the snapshots in the written graph: a computed result has none. Moving the base whenever the
caller unpickles a task's dataset: an unrelated task would then advance it, and hide a conflict.

**Cost.** Pickling a container walks the thread's stack, and in that call takes a brief pin. A commit between the two opens aborts the increment needlessly.

**Open.** A dataset that the user's own task opens and returns does not move the caller's base. `base_epoch` detects the conflict.

**Tests.** `test_parallel_open_moves_the_base_of_the_caller` in `bindings/tests/test_dask_workers.py`, and the expected failure after it.
