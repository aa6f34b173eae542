# Plain values of a Dask task hid a conflict

Status: fixed

Found by the model tester `tasks`, in the [fix of task results](task-epochs-reach-wrong-client.md). A model developer found the last three cases.

**Symptom.** A stale increment of a task's NumPy result overwrote another job's commit.

**Invariant.** The base is at most every epoch that a copy of the client can have read as the newest during this attempt. Plain values carry
no epoch, so the bound is the highest committed epoch at the attempt's start: the first pickling, the caller's own read, or the abort.

| Case | Cause | Fix |
|---|---|---|
| The task got the `Client`, and the caller opened the container later. | Pickling set a base only for open containers. | The first pickling lists the epochs of all containers. A later container's is 0. |
| A retry used a scattered container, and another task returned a newer dataset. | Only a pickling since the abort bounded the base. | If copies exist, the abort sets the bound. |
| The same, but the second task got a new copy. | That pickling followed the first task's read. | Only the first pickling counts. |
| A second `result()` of an old future let an unrelated task raise the base. | Each call started a retry. | Epochs that were open at one abort start no further retry. |
| An unused copy was pickled in the caller's event loop, as in a notebook. | Every event loop counted as Dask's forwarding. | Only that of a worker or scheduler does. |

**Cost.** One request at each abort of a client with copies. If another run updates the item between the abort and the retry's tasks, as
during a backoff, the retry aborts too unless the caller first opens a snapshot. Once a `Client` has been pickled, a write without a read to a
container that it opens later conflicts with other runs' updates since that pickling.

**Rejected.** A base of 0 for containers that the client opens later: a daily job that replaces yesterday's result would always abort.

**Tests.** `test_pickled_client_sets_the_base_of_a_container_that_it_opens_later` and the five after it, in `bindings/tests/test_base_rule_matrix.py`.
