# Copies of a client lost what distinguished the original

Status: fixed

Found by the model tester `libraries`, after the fixes of [the base](../conflicts/base-moves-without-a-read.md) and of [Dask](../datasets/dask-workers.md).

| Symptom | Cause | Fix |
|---|---|---|
| Dask returned an earlier client's result for a task on a new client's container. | All clients of one config had equal pickles, from which Dask derives a task's key. | The pickle has the original's random id. |
| After `copy.deepcopy((container, snapshot))`, a stale increment committed. | The container was copied as by pickling, and the snapshot, which would have given it a base, was not. | A deep copy of a client or container is the object itself. |
| After `cluster rebuild-log`, workers stayed fenced although the caller connected again. | Its copies shared the workers' earlier connection. | Copies share one only if their originals know the same rebuilds. |
| `close()` in a task left the pin on the worker that had opened the dataset. | Every task counted as a borrower. | A copy releases the pin unless it came through a client's process. |

**Cost.** Copies of a client that has opened no container share a connection only with each other.

**Tests.** `test_deep_copy_keeps_the_base` in `bindings/tests/test_base_rule.py`, and `bindings/tests/test_dask_workers.py`.
