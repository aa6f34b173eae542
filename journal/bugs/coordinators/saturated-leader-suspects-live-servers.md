# A saturated leader suspects a few live servers

Status: fixed

- **Found by** the simulated ensemble, with a leader that is 20 times slower than the default.
- **Symptom:** 8 suspicions of live servers among 40. All jobs commit, but a commit may then have two copies until those servers catch up.
- **Cause:** the leader reads the servers' connections in turn. The [seal queue and the report window](../../design/leader-overload.md) bound that round,
  but on a slow leader it can still exceed `suspect_timeout`. The longer timeout for an overload begins only with the eighth late server.
- **Fix:** before a report becomes overdue, the leader asks the kernel whether that connection has unread bytes, and then restarts the timeout.
  Only overdue connections cost that system call.
- **Test:** `SlowLeaderTest.JobsThatFinishAtOnceCommitOldestFirstWithoutAnElection`.
