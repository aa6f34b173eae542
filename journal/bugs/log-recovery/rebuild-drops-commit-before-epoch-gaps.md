# `rebuild-log` dropped a commit that 16 later ranges of epochs followed

Status: fixed

- **Found by** a model tester, with epoch numbers 10, 20, 30 and so on.
- **Symptom.** The members of a group crashed between their seal report and their record of the commit, and later commits wrote other groups. After the
  loss of the log, the digests did not add up, although every disk was intact. With `--force`, the newest epochs stayed unreadable.
- **Cause.** A record lists the last 16 ranges of commits, and the rebuild took an older pending epoch for uncommitted.
- **Fix.** The rebuild searches the subset of such epochs that completes the recorded digest total. A longer list would only have moved the bound.
- **Limit.** It considers 24 epochs, sealed ones first. The witnesses now [record the ranges that it needs](rebuild-misses-commit-among-aborted-epochs.md).
- **Test:** `SmallCommitTest.RebuildKeepsACommitThatOnlyTheDigestTotalStillShows`.
