# A new leader held its answers about a commit that had returned

- **Found by** the model tester `publication`.
- **Symptom:** one of three servers had a read-only drive. An epoch committed and was read, a second server stopped, and the leader
  changed. New pins and the list of containers then timed out.
- **Cause:** only the leader's memory said that two domains had recorded the commit. The hold came with
  [an earlier fix](bug-rebuild-aborts-returned-commit.md), so no release has this bug.
- **Fix:** the leader logs `RecordPublication` at its next tick, and log snapshots keep the epoch.
- **Cost:** at most one small command per tick (50 ms by default) and container that has committed. No client waits for it.
- **Open:** the same faults still block readers if the leader fails before that command is replicated. They continue once a second
  domain records the commit. Holding the answers until then would add a log write to every commit; that was not tried.
- **Tests:** in `RebuildTest`, `PublishedCommitStaysReadableAfterALeaderChange` and
  `KnownIssueCommitStaysReadableIfTheLeaderFailsAsItReturns`.
