# `should_interrupt` aborted a moved checkpoint after `commit_async`

Status: fixed

Found by the model tester of the clients. A C++ model's SIGTERM handler set the flag that `should_interrupt` returns, after `commit_async`. The checkpoint aborted with
"a write was interrupted", and the library deleted its moved files, which were the only copy.

**Cause.** Every thread that made a blocking call polled the callback, also the upload thread and the workers of `run_tasks`.

**Fix.** The library marks the threads that it starts, and those never call the callback. The caller's thread polls it, and interrupts its workers through their shared flag.

**Test.** `LifecycleTest.BackgroundThreadsNeverPollForAnInterrupt`.
