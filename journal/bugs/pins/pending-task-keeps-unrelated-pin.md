# A pending Dask task kept unrelated pins

Status: fixed

0.9.0 has [replaced this mechanism](../../design/ordinary-pins.md) and its tests.

Found by the model tester `workers`, in the unreleased [renewal of the scheduler's leases](dask-task-variable-loses-pin.md).

**Symptom.** While any task was waiting, the epochs of variables that finished tasks had used stayed retained.

**Cause.** The scheduler's logs keep the leases of finished tasks, and any pending task renewed all of them.

**Fix.** A lease records the output keys of the graph with which the scheduler unpickles it, and is renewed only while one of them is pending.

**Cost.** The keys are an argument of `Scheduler.update_graph`. With a Dask version that lacks it, such a lease expires as in 0.6.0.

**Test.** `test_unrelated_pending_task_keeps_no_pin` in `bindings/tests/test_dask_workers.py`.
