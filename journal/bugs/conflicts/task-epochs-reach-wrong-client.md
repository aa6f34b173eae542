# The epochs of task results reached too few or too many callers

Status: fixed

Fixed in 0.9.0, where [`read_epoch`](../../design/read-epoch.md) replaces the base rule; see `bindings/tests/test_conflicts.py`. The rest describes 0.8.0.

Found by the model tester `increments`, in the unreleased [fix of task results](parallel-open-hides-conflict.md).

| Symptom | Cause | Fix |
|---|---|---|
| A task that used Dask itself committed a stale increment. | Results reported only to clients from `connect()`. | They report to every ancestor of the copy. |
| So did a caller that sent its `Client` to a task, which returned NumPy values. | Only a container's pickling set a first base. | A client's does so for its open containers. |
| An unrelated task's result raised the base during a parallel open of NetCDF files. | It counted as a result of any such call. | The call must have the container, or a Dask object, as a source. |
| After an abort, a task's dataset raised the base above another task's NumPy values. | Those carry no epoch. | The first pickling after the abort bounds the base. |
| `delete_container` was refused just after a dataset had been dropped. | The [kept frame](failed-mfdataset-moves-base.md) held its pin. | The call first drops the ended frames. |

The second and fourth fixes were [incomplete](task-values-hide-conflict.md) and [could block](../datasets/pickling-blocks-on-paused-nodes.md), and have been replaced.

**Open.** If each attempt's tasks also return an earlier epoch, such as a reference state, each attempt aborts: the library cannot tell which
result the write increments. The manual gives the remedy. Without it, `test_increment_commits_beside_a_result_of_an_earlier_epoch` is expected to fail.

**Failed attempt.** A retry ignored such an epoch, which [lost an update](retry-of-selected-epoch-loses-update.md).

**Tests.** `test_copy_that_uses_dask_loses_no_update` and the four after it, in `bindings/tests/test_base_rule_matrix.py`.
