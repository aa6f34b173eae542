# Dask workers kept an epoch handle per killed caller

Status: fixed

Found by following a [lead](../../measurements/testers-leads.md) of the model testers.

**Cause.** Only the caller of `write_dataset` removed its ranks from the workers.

**Fix.** Each distributed write also removes the ranks of callers that are no longer connected to the scheduler. A killed caller's
handles stay until the next write ends.

**Cost.** One more round trip to the workers per write.

**Test.** `test_killed_caller_leaves_no_epoch_handle_on_a_worker` in `bindings/tests/test_dask_workers.py`.
