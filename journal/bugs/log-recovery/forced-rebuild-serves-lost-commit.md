# After a forced `rebuild-log`, servers returned a commit that a restore had lost

Status: fixed

- **Found by** the model tester of the leads. The guarantees excused the case; they no longer do.
- **Symptom:** two servers installed an unpublished commit, and went down. A restored log lost it, and reused its number. After 65 leaderships, a forced rebuild admitted them, and a read returned the lost value.
- **Cause:** a record lists 64 leaderships, so the rebuild [could not tell](rebuild-forgets-old-fork.md) those servers from intact ones. Nothing compared their replicas with the rebuilt histories.
- **Fix:** the rebuilt log states the lowest revision that it has verified. A server with an older record compares each group's recorded digest total with the rebuilt history as of the same epoch, before it
  applies its first directive. It drops the replica unless they are equal, and copies it again. After a rebuild from records of 0.8.0, every server does so.
- **Sibling:** if the totals differ, such a record could itself become a group's history. The rebuild then fails, and a server that returns later refuses the log.
- **Regression,** found by the model tester of the recovery before the release: if the other members had lost their disks, that server dropped the only copy of a snapshot. The rebuild now fails unless another
  member holds the group's commits (`UnverifiedServerRebuildTest`). The snapshot stays on that disk, but is not served, since nothing proves it. A total in `GroupHistory.missed` could; that was not built.
- **Rejected:** keeping an unconfirmed replica in a state that serves nothing, which would touch reads, transfers, salvages, seals and reports; and longer lists of leaderships, which only move the bound.
- **Cost:** an intact replica that has missed 64 leaderships and a dropped digest is copied in full, instead of incrementally. `LogRebuild.min_verified_revision` has no gate, since disks of
  0.8.0 need it before any finalization. A node of 0.9.0 stores it as an unknown field, and omits the check.
- **Remaining:** a log that was never rebuilt verifies 4,096 leaderships, and compares only epoch numbers for a server that has missed more.
- **Tests:** `LostCommitRebuildTest.ServerThatAForcedRebuildAdmitsServesNoLostCommit`, and the test that follows it.
