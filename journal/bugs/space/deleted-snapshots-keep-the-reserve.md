# Deleted snapshots did not free the coordinators' reserve

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `reserves`.
- **Symptom.** On a full coordinator drive, 1,054 snapshots with names of 1,000 bytes used half of the reserve. After their deletion,
  new epochs were still refused with `no_space`.
- **Cause.** The responses to the last 4,096 requests with a token stayed in the state, with the names, and only a success evicted one.
- **Fix.** The token of a request with a call identity is ignored. The call table already recognizes its copies, and frees the response
  when the call ends. Entries of earlier releases have no call identity, and apply as before.
- **Cost.** None.
- **Test.** `FullDriveTest.DeletedSnapshotsLeaveNoResponsesInTheState`.
