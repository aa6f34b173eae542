# A transfer from a cut-off server lacked a retained epoch

Status: fixed

- **Found by** examining the siblings of [a lost commit that a server served](cut-off-server-serves-lost-commit.md), and then reproduced in simulated time.
- **Symptom:** only one rack recorded the deletion of a named snapshot, freed its epoch, and then reached no coordinator. A restore lost the deletion.
  A server that copied groups from that rack then served the snapshot with missing chunks, for good.
- **Cause:** the target inferred the source's retained set from its log index. Indexes of two histories are not comparable. The same held for a target that had applied lost entries.
- **Fix:** the last part states the source's retained set, and the target refuses a transfer that lacks one of its own retained epochs.
- **Cost:** a few bytes per retained epoch and transfer.
- **Remains:** the cut-off server [fails reads](cut-off-server-reports-lost-release.md) of that epoch.
- **Test:** `LostCommitTest.ServerInstallsNoTransferThatLacksARetainedEpoch`.

The other siblings were only read, and need no change:

| Path | Why it is safe |
|---|---|
| list, verify | They share the admission of reads. |
| salvage stream, plain read | The source waits for the publication, and checks the requested epochs against its own retained set. |
| batch stream | An epoch is installed only if its digest equals the one in the target's log, and a reused number has other sessions. |
| fragment request | It names the checksum from the requester's own descriptor, which the requester verifies. |
| view, page, image and fragment caches | They belong to one process and are keyed by its segments or replicas. A server that has applied a lost entry never applies the other history. |
| rewind of a full replica | It counts only peers that are not suspected, and frees no retained view. |
