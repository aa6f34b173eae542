# A repeated `submit` lost an update

Status: fixed

Fixed in 0.9.0, where [`read_epoch`](../../design/read-epoch.md) replaces the base rule; see `bindings/tests/test_conflicts.py`. The rest describes 0.8.0.

Found by the model tester `workers`. 0.4.0 and 0.6.0 have it too.

**Symptom.** A retry opened a snapshot, repeated `submit(read_values, container)`, and committed a stale increment over another run's commit.

**Cause.** The container's pickle, and thus the task's key, was the same in each attempt. Dask returned the first result, although the
snapshot had raised the base.

**Fix.** The Dask token and the pickle of a container or client include a version, which changes at each read, join, commit and abort.
The pickle matters for a closure, which Dask identifies by its bytes.

**Cost.** Dask no longer merges equal tasks that have such a call between them. While other threads make such calls, the token of a closure
over the container can raise `TokenizationError` where Dask requires determinism, as `dask.dataframe` does: 1 of 500 calls beside four reading threads.

**Rejected.** A random token: Dask expects equal tokens from consecutive calls, and could merge no tasks.

**Futures.** In 0.7.0 the bug remained if the argument was the future of a scattered container: Dask derives the key from that future alone. The library now
registers a tokenizer for futures with `dask.base.normalize_token`. It adds a version of the whole process if the future's type is `Container`, `Client`,
or that of an argument of a `scatter` that has pickled or tokenized one. Tasks on futures of those types are recomputed after any snapshot or write of the process.
The model tester `tenancies` showed that this missed a published future, which has no type, and a `Delayed` argument of a pure call. The prefix of the key
now identifies such a future and a persisted `Delayed`; `dask.delayed(container)` shows its value.

**Rejected.** A version in every future's token: it would repeat the tasks of programs that never send a container to Dask.

**Open.** Dask shows only the type of a future. If a task returns another object that holds a container, a task on that result needs `pure=False`,
like one that opens a container by name. So does one on such an object above 10 MB that was scattered with `hash=False`, which Dask pickles in another thread.
The same holds for such an object that is published or delayed, and for a published or persisted container whose key the user chose.
A `Delayed` that computes a container reveals no type before it runs, as the model tester `audits` found. Versioning every `Delayed` is rejected as for futures.

**Tests.** `test_repeated_submit_loses_no_update` and the three after it, in `bindings/tests/test_dask_workers.py`. The cases `task_attribute` and `computed` are expected to fail.
