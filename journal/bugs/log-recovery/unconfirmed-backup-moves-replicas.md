# An unconfirmed backup moved replicas, and a rebuild then lost a confirmed name

Status: fixed

- **Found by** a model tester of the [witnesses](../../design/witnesses.md).
- **Symptom:** a backup ran with two of four servers, which had missed a named snapshot. It served no client, but added learners. Those servers then refused the
  current log, and `cluster rebuild-log` took their records, which had the highest revision, and dropped the name without a warning.
- **Cause:** the membership planner stopped only on a log that was known to be stale. The rebuild assumed that all records belong to one history.
- **Fix:** the planner needs a confirmed log. Changes of a server's entry must still work on an unconfirmed one, so they now count like the revisions of pins,
  which the rebuild subtracts when it ranks the records.
- **Cost:** an operator who adds, drains or removes a server on such a backup still has to rebuild the log afterwards.
- **Tests:** `UnconfirmedBackupTest`.
