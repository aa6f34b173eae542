# A container can exceed its quota while groups move or copies are deferred

Status: open. Known from the design in [quotas.md](quotas.md), and repeated on four real servers by the model fixer `storage`.

- **Symptom:** during a drain, `used_bytes` of an unchanged container fell from 8.0 MB to 6.4 MB. Directly after a deferred commit of
  1.0 MB it was 0.67 MB; in that one try, the next epoch was still refused correctly. No data is at risk, and the first epoch that adds
  data after the move is refused.
- **Cause:** a server reports one size per container, and the leader divides the sum by the highest copy count of any group.

| Option | Verdict |
|---|---|
| divide by the mean copy count | tried when quotas were built: uneven groups abort epochs that fit |
| hold a commit near the quota until every group has three copies | a drain can take hours |
| report live bytes by replica, and sum each group's maximum | exact, but not built: aggregation counts by segment, all groups share the segments, and the leader would store one more number per container and replica |

- **Test:** `QuotaMonitorTest.KnownIssueEpochAboveTheQuotaCommitsWhileGroupsMove`.
