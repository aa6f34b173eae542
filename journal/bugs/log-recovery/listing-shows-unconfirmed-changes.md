# Listings show changes that a majority restart can undo

Status: open

- **Found by** a model tester of the fixes for [unconfirmed results](../../design/results-without-witnesses.md). Release 0.9.0 has it too.
- **Symptom:** while too few witnesses run and one of three coordinators is down, creations and deletions of containers and named snapshots time out. `container list`, `container show` and `snapshot list` already show them.
  A majority restart with an old disk then undoes them. No committed epoch is lost.
- **Cause:** the leader holds only the `not_found` of a lookup until the change is confirmed. It answers listings from its newest state.
- **No fix was tried.** Holding the listings would block the diagnosis of the outage, so they would have to come from the last confirmed state, or mark the unconfirmed entries.
- **Test:** `MajorityRestartTest.KnownIssueListingRevealsNoDeletionThatARestartCanLose`.
