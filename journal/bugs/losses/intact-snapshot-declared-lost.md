# A snapshot that one server holds whole was declared lost

Status: fixed

- **Found by:** the model tester `storage`.
- **Symptom:** a member was down for more than 8 commits, and the other two lost their disks. A snapshot whose epoch did not write
  every group was declared lost, and `loss accept` destroyed it.
- **Cause:** once the digests were dropped, nobody knew the first commit that the member had missed. The salvage declared a gap
  from `installed_through + 1`, reads refused the snapshot, and the member discarded batches that it had certified.
- **Fix:** a drop that a member has not installed keeps that member's first 8 missed digests in `GroupHistory.missed`. The member
  installs those that it has, serves the epochs before the next one, and starts the salvage's gap there.
  A restored disk, for which the leader kept nothing, advances `installed_through` to the highest committed epoch of its own record, if that
  shows the replica to be complete.
- **Rejected:** keeping each commit that follows a retained epoch, which grows with the retained epochs; and a record on the
  member alone, which knows nothing of the epochs that committed while it was down.
- **Cost:** up to 8 more digests per group in the directives, while a member lags. `DropDigests` has a new field.
- **Remaining:** the list serves the lowest member that is not a learner ([`rebuild-log` restores it](../log-recovery/rebuild-forgets-missed-commits.md)). Another member
  has only its own record. If all members get disks on which a commit was certified but not installed, nothing verifies its batches.
- **Tests:** `MissedCommitTest`, `CommitTest.KeepsTheFirstCommitsThatAnAbsentMemberMissed`.
