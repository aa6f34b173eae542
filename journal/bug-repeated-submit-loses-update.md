# A repeated `submit` lost an update

Found by the model tester `workers`. 0.4.0 and 0.6.0 have it too.

**Symptom.** A retry opened a snapshot, repeated `submit(read_values, container)`, and committed a stale increment over another run's commit.

**Cause.** The container's pickle, and thus the task's key, was the same in each attempt. Dask returned the first result, although the
snapshot had raised the base.

**Fix.** The Dask token and the pickle of a container or client include a version, which changes at each read, join, commit and abort.
The pickle matters for a closure, which Dask identifies by its bytes.

**Cost.** Dask no longer merges equal tasks that have such a call between them. While other threads make such calls, the token of a closure
over the container can raise `TokenizationError` where Dask requires determinism, as `dask.dataframe` does: 1 of 500 calls beside four reading threads.

**Rejected.** A random token: Dask expects equal tokens from consecutive calls, and could merge no tasks.

**Open.** If the argument is the future of a scattered container, Dask derives the key from that future alone and calls no code of the library.
Such a task needs `pure=False`. The case `scattered` of the first test is expected to fail.

**Tests.** `test_repeated_submit_loses_no_update` and `test_commit_changes_the_dask_token` in `bindings/tests/test_dask_workers.py`.
