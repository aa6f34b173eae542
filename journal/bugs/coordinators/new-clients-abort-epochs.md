# Ranks that connect for each checkpoint lost every epoch after the first

Status: fixed

- **Found by** the model tester of the fixes, before their release.
- **Symptom:** a rank that joined more than `writer_timeout` after the first aborted the epoch, although its process was running.
- **Cause:** the [fix for restarted ranks](restarted-rank-disables-writer-timeout.md) waited for heartbeats of a client that had ended in an
  orderly way.
- **Fix:** absent ranks have no lease while most of the epoch's joined ranks have new clients.
- **Test:** `RelaunchedRunIsNotBlamedForItsEarlierProcesses`.
