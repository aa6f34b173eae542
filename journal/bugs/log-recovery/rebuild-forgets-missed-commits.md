# After `rebuild-log`, a snapshot that one server held whole was declared lost

Status: fixed

- **Found by** the model tester of the leads, from the remainder of [an earlier fix](../losses/intact-snapshot-declared-lost.md).
- **Symptom:** a member was down from an empty, named epoch on. The log was rebuilt, and the other two members lost their disks. The snapshot was unreadable, and `loss show` listed it.
- **Cause:** a record omitted the digests that its server had installed, and `GroupHistory.missed`. So the rebuilt log did not know the first commit that the member had missed.
- **Fix:** a record keeps the leader's whole history of a group that has a suspected member or such a list.
- **Cost:** up to 16 digests per group in the records of that member's peers, until the container's next change after its return.
- **Test:** `MissedCommitRebuildTest`, with 1 and with 12 missed commits.
