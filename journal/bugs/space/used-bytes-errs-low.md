# A container could exceed its quota while groups moved or copies were deferred

Status: fixed

Known from the design in [quotas.md](../../design/quotas.md), and repeated on four real servers by the model fixer `storage`.

- **Symptom:** during a drain, `used_bytes` of an unchanged container fell from 8.0 MB to 6.4 MB. Directly after a deferred commit of
  1.0 MB it was 0.67 MB; in that one try, the next epoch was still refused correctly. No data is at risk, and the first epoch that adds
  data after the move is refused.
- **Cause:** a server reported one size per container, and the leader divided the sum by the highest copy count of any group.

| Option | Verdict |
|---|---|
| divide by the mean copy count | tried when quotas were built: uneven groups abort epochs that fit |
| hold a commit near the quota until every group has three copies | a drain can take hours |
| report live bytes by replica, and sum each group's maximum | counts every copy's estimation error upwards |
| **the same with the mean of the copies that have the group's last epoch** | built; equal to the old sum while all groups have three copies |

- **Fix:** aggregation counts by segment, and the groups share the segments. A server therefore divides its total in proportion to each
  group's live bytes at the last analysis, plus the bytes that it has installed since.
- **Cost:** two fields per replica in a container's report, and 24 bytes per container and replica on the leader.
- **Tests:** `QuotaMonitorTest.HoldsWhileGroupsMove` and `FullDiskTest.LiveBytesOfASharedSegmentBelongToTheirGroups`.
- **Changed test:** in `LostServerWithoutDataDoesNotRaiseTheUsage`, the empty groups are now empty on all replicas, not on one. Its limits
  are the same. The model tester `fences` checked the change.

## Read-only pins

- **Symptom:** with one of five servers down and one read-only pin, `used_bytes` fell below its true value of 20,000.
- **Cause:** a server reported the bytes of each retained epoch only as a sum over its groups. While their copy counts differed, the leader
  subtracted the bytes of read-only pins as if all were in the group with the fewest copies.

| Option | Verdict |
|---|---|
| subtract them at the mean weight | errs upwards for uneven groups, so a reader's pin could abort a writer's epoch |
| report bytes by group and epoch | exact, but 30 numbers per retained epoch in every report |
| **the directive states the uncharged epochs, and the server subtracts them by group** | built; the leader's weights per server are deleted |

- A report repeats the list that it used, so an epoch that exceeds the quota waits for current figures.
- **Tests:** `QuotaMonitorTest.OutageDoesNotLowerTheUsageBesideAReadOnlyPin`, which was expected to fail before, and
  `FullDiskTest.OmittedEpochLowersOnlyTheGroupsThatHoldItsBytes`.
