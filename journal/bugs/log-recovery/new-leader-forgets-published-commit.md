# A new leader held its answers about a commit that had returned

Status: fixed

- **Found by** the model tester `publication`.
- **Symptom:** one of three servers had a read-only drive. An epoch committed and was read, a second server stopped, and the leader
  changed. New pins and the list of containers then timed out.
- **Cause:** only the leader's memory said that two domains had recorded the commit. The hold came with
  [an earlier fix](rebuild-aborts-returned-commit.md).
- **First fix, in 0.5.0:** the leader logged `RecordPublication` at its next tick. A successor still could not tell whether a client knew
  of a commit without that command, so it could answer neither with that commit nor without it.
- **Fix (log format 6):** a commit returns only after `RecordPublication` has applied. Until then its predecessor stays retained, and new
  pins get it. Queries wait for one `suspect_timeout`, and then describe the commit as undecided.
- **Rejected:** answering queries at once, since the retained set has already lost its oldest epoch, and every commit would show that
  for a moment. Applying the policy only at the publication avoids it, but adds a directive to every server for every commit.
- **Cost:** one more log write before a commit returns. With `retain_count = 1`, one more directive per server and commit.
  On an overloaded machine, the medians of 300 one-attribute epochs were 15.6, 19.8 and 17.5 ms, against 16.5, 13.5 and 12.6 ms in
  alternating runs of 0.5.0.
- **Changed tests:** `RebuildTest.NoClientLearnsOfACommitThatNoServerHasRecorded` expected the list of containers to time out. It now
  requires the earlier epoch from that list and from a pin. `StateMachineTest::commit_epoch` also publishes.
- **Tests:** `PublicationTest`, and in `RebuildTest`, `PublishedCommitStaysReadableAfterALeaderChange` and
  `CommitStaysReadableIfTheLeaderFailsAsItReturns`.
