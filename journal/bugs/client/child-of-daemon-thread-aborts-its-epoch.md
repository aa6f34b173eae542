# A process that a daemon thread had forked aborted its own epoch

Status: fixed

- **Found by** the model tester `libraries`, in the fix of [waits at exit](../coordinators/waits-ignore-their-timeouts.md).
- **Symptom:** a replacement worker of a `multiprocessing.Pool` failed with "the interpreter exited before commit()".
- **Cause:** the commit thread inferred the exit from the absence of other non-daemon threads, but such a child's main thread is a daemon.
- **Fix:** the main thread must have ended too.
- **Cost:** none.
- **Test:** `test_child_of_a_daemon_thread_keeps_its_unfinished_rank` in `bindings/tests/test_commit_futures.py`.
