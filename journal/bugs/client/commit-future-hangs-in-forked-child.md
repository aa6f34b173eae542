# A pending commit's future hung in a forked child

Status: fixed

**Found by** the model tester `interfaces`.

**Symptom.** `future.result()` never returned in the child.

**Cause.** The thread that completes futures exists only in the parent.

**Fix.** The fork handler fails pending futures with `InvalidArgumentError`, without running the parent's callbacks.

**Cost.** None.

**Test.** `test_pending_future_fails_in_a_forked_child` in `bindings/tests/test_process.py`.
