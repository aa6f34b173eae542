# A reader's own suspension counts toward `unreachable_timeout`

Status: open

- **Status: open.** No fix was built. Also in 0.7.0.
- **Found by** the model tester `backups`.
- **Symptom:** a get and a listing failed with `timeout` after the running process had seen 1 s of a 6 s timeout. All replicas of a group
  were unreachable both when it was suspended and when it resumed. No wrong data is returned.
- **Cause:** the key lister and the read scheduler subtract two readings of the clock.
- **Possible fix:** measure both with an `ActiveClock`. That changes when every read gives up, so it needs a full run of the fault tests.
- **Remedy:** repeat the call.
- **Expected to fail:** `ClientFaultsTest.KnownIssueOwnSuspensionDoesNotCountTowardUnreachableTimeout`.
