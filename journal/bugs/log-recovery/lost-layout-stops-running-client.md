# A running client never committed again after the log had lost a layout

Status: fixed

- **Found by** the model tester of the core.
- **Symptom:** after a majority restart with an old disk, each epoch of a running client aborted with "no coordinator sent map version 100001". New clients committed.
- **Cause:** the client rejected a newer map with fewer groups as malformed, and discarded that error. It also indexed a newer map with the ids of lost servers.
- **Fix:** it adopts the map. A lost group has no members, so only its batches and reads fail, and a lost server counts as removed. A map that cannot be fetched is logged.
- **Tests:** `LostMapTest.RunningClientsOutliveALostLayout` and `LostMapTest.RunningClientOutlivesALostServer`.
