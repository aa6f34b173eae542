# A server with a lost revision was told to discard committed data

Status: fixed

- **Found by** the model tester of the leads.
- **Symptom:** 12 of 24 servers had applied the deletion of a named snapshot that a majority restart lost. They exited at every start, and asked for empty directories.
  Some groups existed only on them, so committed data was unreadable on intact disks.
- **Cause:** the log refused every lost revision, whatever it had changed.
- **Fix:** the server [undoes the revisions and rejoins](../../design/rejoin-after-lost-revisions.md).
- **Tests:** `RejoinTest`; `spec/lost_entries.pml`.
