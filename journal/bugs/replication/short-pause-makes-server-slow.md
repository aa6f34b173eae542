# A pause of 3 s could make a healthy server count as slow

Status: fixed

- **Found by** CI, after unrelated changes had shifted a simulated run. One of 12 seeds showed it.
- **Symptom:** writers skipped a server that had resumed at its full rate, so the next checkpoint committed with two copies.
- **Cause:** the pause made one sample of 3.5 s, all of which counted as late. Three late samples of 0.5 s then completed the 5 s for a verdict. The detector's other rule already limited what one sample counts.
- **Fix:** both rules share that limit.
- **Test:** `OutageTest.FetchesOnlyTheMissedBytesBeforeTheNextCommit`, with the pause at 11 s.
