# A limit on threads or epoll subscriptions ended the process

Status: fixed

- **Found by** the [dependency review](../../measurements/dependency-review.md).
- **Symptom:** if `pthread_create` failed, as under `ulimit -u` or `ulimit -v`, `connect` or a rollback ended its caller with SIGABRT.
- **Cause:** the results of `pthread_create` and `epoll_ctl` were checked as invariants.
- **Fix:** `connect` and a node's start return `io_error`. A copy, a thread pool and the agent use the threads that they have; a pool
  without any runs the job on the caller's. A client that cannot launch an agent connects directly. The event loop retries a
  subscription that failed with `ENOSPC` or `ENOMEM`.
- **Cost:** none.
- **Second fix:** the model tester `visibility` found that `container rollback` still aborted, in `std::async`. It and `cluster up` now
  start their threads in the same way.
- **Tests:** `bindings/tests/test_thread_limits.py`.
