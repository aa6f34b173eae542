# A reader's own suspension counts toward `unreachable_timeout`

Status: fixed

- **Found by** the model tester `backups`.
- **Symptom:** a get and a listing failed with `timeout` after the running process had seen 1 s of a 6 s timeout. All replicas of a group
  were unreachable both when it was suspended and when it resumed. No wrong data is returned.
- **Cause:** the key lister and the read scheduler subtract two readings of the clock.
- **Sibling,** from reading: the batch sender did the same, which aborted the epoch.
- **Fix:** all three measure the timeout with an `ActiveClock`, on which a suspension counts as two ticks.
- **Cost:** one timer while a client has reads or a listing.
- **Tests:** `SuspendedClientTest` in `tests/client_faults/suspended_client_test.cc`.
