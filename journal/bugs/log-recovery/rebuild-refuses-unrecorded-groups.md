# `rebuild-log` refused intact servers after a new layout or a drain

Status: fixed

- **Found by** the model testers of the control plane and of the recovery.
- **Symptom:** all nodes crashed within a second after `add-layout`, a first coded container or a drain, and the log was lost. Even with `--force`, the rebuild failed with
  "groups have no member" or "have moved", although every server answered with an intact disk.
- **Cause:** the rebuild took a container's commit as proof that the members of all its groups had flushed their records. A commit involves only the groups that it writes, and a
  server without new data flushes its record after a second.
- **Fix:** the container's digest total decides. If it adds up, a group without a current record is unwritten, and is placed anew. The two errors remain only for a written group,
  while a server does not answer.
- **Sibling:** a seal's flush writes no manifest, so members could certify a group that none of their records listed. The rebuild then ignored their batches. A server now flushes its record before its first
  seal report after it has joined a group. The rebuild also places an unlisted group on the servers with its batches, which covers a failed flush and disks of 0.9.0.
- **Cost:** one manifest write in a server's first seal after it has started or joined a group.
- **Tests:** `DelayedRecordTest`, and `LayoutRebuildTest.GroupThatNoMemberHasRecordedIsPlacedOnTheServersWithItsBatches`.
