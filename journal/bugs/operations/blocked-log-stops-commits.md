# A blocked log sink stopped a node

Status: fixed

**Cause.** The event loop wrote to standard error. With a stalled log collector, the next line stopped the leader, and with it all commits.

**Fix.** `LogWriter` queues up to 1 MiB, then drops lines and logs their count. Its thread ends after a second without lines. The runtime's destructor and
the handlers of fatal signals wait up to 2 s for the queue, so the lines before an exit or a crash are kept. SIGKILL and a stack overflow can lose queued lines.
The lines of the client library and the agent, and the message of a fatal error are written directly, so those still wait for a blocked sink.

| Rejected | Why |
|---|---|
| `O_NONBLOCK` | It changes the descriptor for every process that shares it, and has no effect on a file of a hung file system. |
| `poll` before each write | Another node can fill a shared pipe in between. |
| Waiting briefly for each line | It needs no signal handler, but costs the event loop two context switches per line. |

**Tests.** `test_blocked_log_stops_no_commit_and_is_flushed_at_the_exit` in `tests/system/test_host_faults.py`, and `log_writer_test.cc`.
