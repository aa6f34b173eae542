# A handled `SIGHUP` ended a read of the mount with `EINTR`

Status: fixed

A lead of the model tester of the clients and connectors.

**Symptom.** During an outage, a reader that handles `SIGHUP`, or has blocked a pending `SIGTERM`, got `EINTR`. One that exceeded its CPU limit did not end.

**Cause.** The mount ended a stalled read for a fixed list of pending signals, whatever the reader does with them.

**Fix.** It ignores blocked signals. `SIGHUP` and the signals that dump core count only without a handler. A handled `SIGINT`, `SIGQUIT`, `SIGTERM` or `SIGABRT` still ends the read, since its handler must run.

**Test.** `test_handled_or_blocked_signal_does_not_end_a_stalled_read` in `tests/system/test_mount.py`.
