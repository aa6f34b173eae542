# A signal or a second thread committed part of one call

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** Ctrl-C during `array[[0, 1, 3]] = values` left row 0 to commit. `commit()` in a signal handler or on
another thread committed part of an assignment or of `update()`. `resize()` on another thread made an assignment write
the wrong elements.

**Cause.** Python assumed that a failed first part had changed nothing, but a signal's exception is raised after the
native call has succeeded. The epoch's lock is reentrant, and handlers run inside native calls. `update()` and
`write_dataset` held no lock, and indexes were parsed outside it.

**Fix.** The C++ `Epoch` has a lock, and refuses every call but `abort()` during an update. In Python every update is a
registered operation, which a commit waits for, or refuses on the same thread. Results are recorded by `deque.extend`,
which runs no handler between a native call and the record, so a failed operation aborts exactly if it has changed
something.

**Rejected.** Holding the epoch's lock while `update()` consumes an iterator: it deadlocks if the iterator waits for
other writing threads. A generator-based context manager: Ctrl-C inside `contextlib` skips its cleanup.

**Cost.** 1 to 1.6 microseconds per Python update call, and an uncontended lock per C++ one.

**Test.** `bindings/tests/test_call_atomicity.py`.
