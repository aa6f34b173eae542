# Running servers refused the leader after a majority restart had lost only queries

Status: fixed

- **Found by** the model tester of the control plane.
- **Symptom:** 3,000 queries were lost in a restart with an old disk. The witnesses approved the log, but then refused its leader for more than 40 s.
- **Cause:** a query makes a log entry but no revision, and a server refuses a log index below one that it has seen.
- **Fix:** a server compares the indexes only within the same count of majority restarts.
- **Test:** `LostQueriesTest.RunningServersAcceptALowerLogIndex`.
