# A shared connection or rank 0 hid a conflict

Status: fixed

- **Found by** the model tester `histories`.
- **Symptom:** a client reads a key, another run updates it, and the client commits something else. Its next increment of that key
  overwrote the other run's, if both were Dask tasks of one worker, or if one driver was rank 0 of both runs.
- **Cause:** the base rule took an update for the author's own if rank 0 had the same `client_id`, which names a connection.
- **Fix:** a join names its caller within the connection, and an epoch's author is the set of all its ranks' callers.
- **Cost:** a job that changes both its `run_id` and its set of clients, while another run writes too, has to read a snapshot before
  it updates its earlier items.
- **Tests:** `RunsTest.UpdateOfASeparateHandleOfTheConnectionIsAConflict` and `UpdateOfARunThatSharesOnlyRankZeroIsAConflict`.
