# A cut-off server reports a retained epoch as released

Status: open

- **Found by** the test of [a transfer from such a server](transfer-lacks-retained-epoch.md).
- **Symptom:** only one rack recorded the deletion of a named snapshot, and then reached clients but no coordinator. A restore lost the deletion. A read of that snapshot failed
  with `snapshot_released`, although the other replicas had it. It returns no wrong data, and succeeds once that rack is stopped.
- **Cause:** a client takes one server's `snapshot_released` as final.
- **A fix** would try the other replicas, and ask the leader whether the epoch is retained. It was not built.
- **Expected to fail:** `LostCommitTest.KnownIssueServerDoesNotReportALostReleaseToReaders`.
