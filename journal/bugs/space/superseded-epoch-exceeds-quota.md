# An epoch that awaited its successor's publication counted against the quota

Status: fixed

- **Found by** the model tester `witnesses`, in [a fix](../log-recovery/new-leader-forgets-published-commit.md) that was not yet released.
- **Symptom:** with `retain_count = 1` and slow syncs, the second of two queued epochs aborted with `quota_exceeded`, although it fitted.
- **Cause:** the predecessor of an unpublished commit stays retained, and the quota check did not wait for its release.
- **Fix:** that check waits for the publication. The space forecast omits such an epoch, and takes the published one as a new pin's.
- **Test:** `ClientFaultsTest.QueuedEpochAwaitsTheSpaceThatAPublicationFrees`. The change of the forecast has none.
