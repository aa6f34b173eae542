# The epochs of task results reached too few or too many callers

Found by the model tester `increments`, in the unreleased [fix of task results](bug-parallel-open-hides-conflict.md).

| Symptom | Cause | Fix |
|---|---|---|
| A task that used Dask itself committed a stale increment. | Results reported only to clients from `connect()`. | They report to every ancestor of the copy. |
| So did a caller that sent its `Client` to a task, which returned NumPy values. | Only a container's pickling set a first base. | A client's does so for its open containers. |
| An unrelated task's result raised the base during a parallel open of NetCDF files. | It counted as a result of any such call. | The call must have the container, or a Dask object, as a source. |
| After an abort, a task's dataset raised the base above another task's NumPy values. | Those carry no epoch. | The first pickling after the abort bounds the base. |
| `delete_container` was refused just after a dataset had been dropped. | The [kept frame](bug-failed-mfdataset-moves-base.md) held its pin. | The call first drops the ended frames. |

The second and fourth fixes were [incomplete](bug-task-values-hide-conflict.md) and [could block](bug-pickling-blocks-on-paused-nodes.md), and have been replaced.

**A retry never committed** if each attempt's tasks also returned an earlier epoch, such as a reference state. The library cannot tell which
result a write increments, so the first attempt still aborts. The retry ignores an epoch that a task selected by number or name, if the
aborted attempt did so too and the caller has received a newer one. A cached result of the formerly newest epoch still lowers the base.

**Cost.** One abort per such increment. A retry that increments the reference state itself commits, as it does if the caller opens that epoch
and then the newest.

**Tests.** `test_copy_that_uses_dask_loses_no_update` and the four after it, and `test_retry_commits_beside_a_result_of_an_earlier_epoch` and the
three after it, in `bindings/tests/test_base_rule_matrix.py`.
