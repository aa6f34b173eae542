# Two hung drives blocked `snapshot create` although other failure domains worked

Status: fixed

- **Found by** the model tester `restarts`, after [named snapshots began to wait for two failure domains](restored-log-is-served.md).
- **Symptom:** with hung drives on two of six servers, the command timed out until those drives counted as failed, after 30 s.
- **Cause:** the leader asked only the same three witnesses to record the name, and counted only their reports.
- **Fix:** after `suspect_timeout` it asks every server that is up, and counts the failure domains of all reports.
- **Cost:** one manifest write on every server for such a name.
- **Test:** `RefusalTest.NameIsRecordedByOtherServersIfTheDrivesOfTwoWitnessesHang`.
