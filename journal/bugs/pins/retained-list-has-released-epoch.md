# A list of retained epochs had a released one

Status: fixed

- **Found by** the model tester `fences`, in [a fix](../log-recovery/new-leader-forgets-published-commit.md) that was not yet released.
- **Symptom:** with `retain_count = 1`, `list_retained_epochs` beside a writer returned `[N-1, N]`. At no time could both be pinned.
- **Cause:** a response that waited for the publication of N described the state before it, which still retains N-1.
- **Fix:** the publication refreshes every held description of its container, also in a list of containers.
- **Rejected:** omitting N-1 when the query arrives, since a reader can pin it until the publication.
- **Not changed:** a held takeover response can list N-1 in `restart_candidates`. The client skips a released candidate.
- **Cost:** each held description is built twice.
- **Test:** `PublicationTest.HeldQueriesListTheEpochsThatAreRetainedAfterThePublication`.
