# A finished future kept its client

Status: fixed

Found by the model tester `workers`, in the unreleased [fix of task values](../conflicts/task-values-hide-conflict.md).

**Symptom.** A program that connected at each step and kept the futures of `commit_async()` had 218 descriptors after 50 commits.

**Cause.** A future referred to its container, to request the highest committed epoch after an abort.

**Fix.** It refers to the client weakly. A client that has been freed cannot retry, and needs no such request.

**Cost.** After an asynchronous abort, a client with copies reopens the container, which is one more request.

**Tests.** `test_finished_future_keeps_no_client` and the one after it, in `bindings/tests/test_commit_futures.py`.
