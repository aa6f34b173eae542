# A commit succeeded without a rank's write, after a majority restart had revived another join

Status: fixed

- **Found by** a model tester, in an unreleased [attempt to keep open epochs](majority-restart-aborts-checkpoint.md).
- **Symptom:** only a crashed leader had stored one process's join, and the next leader confirmed that of another process for the same rank. The first leader restarted with a coordinator on an old disk. Both processes then
  reported the commit, which had only the first one's write.
- **Cause:** the restart kept an epoch that had all its ranks, although one of those joins had never been committed.
- **Fix:** the restart aborts all open epochs again.
- **Test:** `RunningEpochTest.AbortsIfAnUncommittedJoinReplacesAConfirmedOne`.
