# Consecutive small commits exceeded a quota on 400 servers

Status: fixed

- **Found by** the model tester of the control plane.
- **Symptom.** With a quota of 1.5 MB, two epochs of 1 MB committed.
- **Cause.** The check used the servers' last reports. Only the written groups seal, and their servers delay the report of a commit by 100 ms or more.
  A new leader had the same gap for all earlier commits.
- **Fix.** A commit counts with its added bytes until one copy of each of its groups is reported. The sizes of commits before the election, or before
  the quota was set, are unknown, so the first epoch waits for those reports, for at most the servers' failover time.
- **Rejected.** Sealing all groups, or always waiting for the reports, would slow every small commit of a container with a quota.
- **Cost.** An epoch that fits only without the unreported commits waits for their reports. Each commit with a quota visits the container's groups once more.
- **Tests.** `ClientFaultsTest.ConsecutiveCommitsKeepTheQuotaOnManyServers`, `QuotaMonitorTest.CommitCountsUntilTheServersReportIt` and
  `NewLeaderWaitsForTheReportsOfEarlierCommits`.
