# Plain values of a Dask task can hide a conflict

- **Status: open.** No fix has been tried yet.
- **Found by** the model tester `tasks`, in the [fix of task results](bug-task-epochs-reach-wrong-client.md).
- **Symptom.** A stale increment of a task's NumPy result overwrites another job's commit.

| Case | Cause | Possible fix |
|---|---|---|
| The task got the `Client` while the caller had no `Container` object. | Pickling a client sets a base only for its open containers. | Reopen those that it has dropped. That omits one that it never opened. |
| A retry uses a scattered container, and another task returns a newer dataset. | Only a pickling since the abort bounds the base. | Bound it by the committed epoch at the abort. A retry with a backoff could then never commit. |

**Expected to fail:** `test_pickled_client_sets_the_base_of_a_dropped_container` and `test_retry_with_an_earlier_copy_hides_no_conflict`.
