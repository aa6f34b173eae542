# `write_dataset` hung in a forked child

Status: fixed

A lead of the model tester of the clients and connectors.

**Symptom.** A child that was forked while another thread was in `write_dataset(container, ...)` blocked forever in that call, instead of being told to connect again.

**Cause.** It inherited the lock that [serializes a client's datasets](order-check-misses-cases.md).

**Fix.** The child gets new locks, as for its epochs and snapshots.

**Test.** `test_dataset_fails_in_a_child_that_was_forked_during_another_write` in `bindings/tests/test_process.py`.
