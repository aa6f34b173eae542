# `connect` hung in a forked child

Status: fixed

- **Found by** a model tester, before the release of encryption: about one of 100 children, while other threads closed clients.
- **Cause.** The child inherited one of OpenSSL's locks. A thread's exit takes it outside the lock that `fork()` waits for. The fork handlers were also registered
  only at the first handshake, so a `fork()` that had already begun did not run them. 0.8.0 had that window too.
- **Fix.** Each library thread frees its OpenSSL state under that lock, and the handlers are registered at load time.
- **Second fix.** A received key update, once per 128 GiB of a connection, took a shared lock of OpenSSL without it. OpenSSL's message callback now takes it before the
  update is processed. Taking it for each record would make all threads contend.
- **Tests.** `test_child_connects_after_a_fork_during_another_connect`, and `TlsSessionTest.ReceivedKeyUpdateWaitsForAFork`.
