# A signal interrupted only one thread of a copy

Status: fixed

- **Found by** the model tester `publication`.
- **Symptom:** `container rollback` still ran 40 s after SIGTERM if the servers paused during its copy.
- **Cause:** a signal cancels one library call, so that the cleanup calls complete. `run_tasks()` then joined the other threads, whose
  calls waited for `unreachable_timeout`.
- **Fix:** once a task of `run_tasks()` is interrupted, the blocking calls of its other threads are too. Export, `put-files` and
  `get-files` use the same function.
- **Cost:** none.
- **Test:** `LifecycleTest.OneInterruptEndsAllThreadsOfParallelWork`.
