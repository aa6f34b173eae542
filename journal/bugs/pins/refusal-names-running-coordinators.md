# After a majority restart, a refused deletion named running coordinators as absent

Status: fixed

- **Found by** a model tester of the fixes for lost entries.
- **Symptom:** `container delete` right after the restart advised starting or replacing coordinators 0, 1 and 2, of which two served.
- **Cause:** the leader dropped their reports of lost pins until the restart was confirmed, and served requests before they were repeated.
- **Fix:** it keeps the reports, and logs them before the first request.
- **Test:** `LostEntriesTest.RefusalOfADeletionNamesOnlyTheAbsentCoordinator`.
