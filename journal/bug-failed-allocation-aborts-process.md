# A failed allocation inside a call aborts the process

Status: open.

**Found by** the model tester `clients`: under `ulimit -v`, a `get_many()` whose values do not fit ends with SIGABRT.

**Cause.** Every coroutine's `unhandled_exception()` terminates.

**Considered, not built.** Propagating exceptions on the calling thread. The library thread's receive buffers can fail
too, and the write buffer has not been checked for exception safety. There is no test yet.
