# A cut-off server reports a retained epoch as released

Status: fixed

- **Found by** the test of [a transfer from such a server](transfer-lacks-retained-epoch.md).
- **Symptom:** only one rack recorded the deletion of a named snapshot, and then reached clients but no coordinator. A restore lost the deletion. A read of that snapshot failed
  with `snapshot_released`, although the other replicas had it. It returns no wrong data, and succeeds once that rack is stopped.
- **Cause:** a client takes one server's `snapshot_released` as final.
- **Fix:** only a server that has a session with a leader reports a released epoch or a deleted container, since that leader's log has its record. Another one answers `unavailable`, so the client
  asks the other replicas.
- **Sibling,** found by the model tester of the recovery: a session outlives its leader in a pause. The leader must now have answered a request of the last two heartbeats and `suspect_timeout`, about 3 s.
- **Cost:** while no leader is reachable, a read of a released epoch or a deleted container waits for one, up to the client's `unreachable_timeout`.
- **Test:** `LostCommitTest.ServerDoesNotReportALostReleaseToReaders`, and the test that follows it.
