# A leader with a stale log aborted a committed epoch

Status: fixed

- **Found by** the model tester `recovery`.
- **Symptoms:** on a backup in which the epoch was open, the leader reported `log_stale` but aborted it after `writer_timeout`. The members had not
  recorded the commit, and deleted all copies. A server that had accepted the backup then refused the current log, which stopped the cluster.
- **Cause:** only membership changes stopped for a stale log. Timeouts, certification, pin expiry and renewals still made revisions.
- **Fix:** until its log is confirmed, and while it is stale, a leader decides no epoch, ends no pin and counts no silence. A renewal then makes no revision.
- **Cost:** after an election, a sealed epoch commits only once the servers have confirmed the log.
- **Test:** `RefusalTest.StaleLeaderChangesNothingOnAServerThatAcceptsIt`.
