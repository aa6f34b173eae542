# An unpublished commit released a retained epoch

Status: fixed

- **Found by** the history checker of the model tester `ledger`, in three listings among 8,055 commits of 0.6.0.
- **Symptom.** With `retain_count = 3`, only the newest two epochs were listed. The oldest one ended when the next commit was decided,
  usually milliseconds before readers saw that commit. Pins, names and the newest epoch were not affected.
- **Cause.** Since [readers no longer wait](../log-recovery/new-leader-forgets-published-commit.md) for a publication, they can observe the state
  between the two steps. `retain_visible_commit` kept only the newest published epoch.
- **Siblings.** The age rules and a lower `retain_count` released epochs early in the same way. After `loss accept`, a takeover
  listed a restart candidate that the publication released before the response.
- **Fix (log format 7).** Whatever the policy drops while a commit is hidden stays retained until that commit's publication. The space
  forecast and the restart candidates omit those epochs, and the quota [already waits](../space/superseded-epoch-exceeds-quota.md) for it.
- **Rejected.** Sending the whole container to the servers at each publication caused an election in
  `PartitionTest.LearnerIsAnnouncedOverASlowLeaderLink`. That directive now has only the retained epochs (wire version 6).
- **Second fix.** That directive did not repeat the quota's request for an analysis, as the model tester `elections` showed. With 1.5 million keys,
  a queued epoch waited for `stall_timeout` and aborted. While an epoch awaits an analysis, the leader now sends the whole container
  (`ClientFaultsTest.QueuedEpochRequestsAnAnalysisAfterThePublication`).
- **Cost.** One more small directive per server and commit. The oldest epoch's space is freed one log write later.
- **Tests.** `PublicationTest.UnpublishedCommitReleasesNoEpoch`, and in `StateMachineTest`: `QueuedCommitsKeepTheRetainedSetOfThePublishedOne`,
  `LowerRetainCountReleasesEpochsAtThePublication`, `TakeoverListsNoCandidateThatThePublicationReleases` and
  `CommitOfFormat6ReleasesEpochsAtItsDecision`. Each of those four fails on at least one of six mutations, and none of the six survives: no reference for a dropped epoch, none after a
  change of the settings, one on the wrong commit, one that is never dropped, one in format 6, and candidates from before the publication.
