# One container's changing snapshot names kept another's from the servers

Status: fixed

- **Found by** the model tester of the control plane.
- **Symptom:** a container with megabytes of names changed them continuously. A rebuild then lacked most of them, and another container's name that had been confirmed 10 s earlier.
- **Cause:** each change restarted the container's pages, the lowest container came first, and a server stored a list only with its last page. Witnesses confirmed the revision regardless.
- **Fix:** a change goes to the servers by itself, in the directive of its revision. Only a new session gets whole lists. A server that awaits pages stores the changes beside its list,
  with the revision of that list.
- **Sibling:** the rebuild took all names from the newest record, even if that server had just registered and still had an old list. It now takes the newest whole list, and all later changes.
- **Rejected:** serving the containers in turn, which bounds the delay but still confirms unrecorded names; and confirming a revision only after the last page, which delays
  commits by up to 13 s after an election.
- **Limit:** a server that is 8,192 changes behind, and every server before an upgrade from 0.9.0 is finalized, gets pages as before. So does the list that `epochstore upgrade` moves to a container's copy.
- **Tests:** `SnapshotRecordTest`.
