# A replica stayed behind while its transfers outlasted the digest history

Status: fixed

- **Found by** a model reviewer of the [promise check](../../measurements/promise-check.md), by reading.
- **Symptom:** on real processes, an erased server with one group of 40 MB returned behind a link of 50 Mbit/s, while each of 7 to 12 epochs per second
  deleted a key. It made nine full copies in about 65 s.
- **Cause:** the leader lists at most 32 commits. The target discarded the batches of every commit that was dropped during its transfer,
  and then needed another transfer. That was a full copy if the source had dropped a tombstone meanwhile.
- **Fix:** from its second transfer on, a target keeps a `CommitBacklog`. It remembers the digests, fetches missing batches while the peers
  have them, and installs those commits after the transfer. The same run then took two copies and about 15 s.
- **Second fix:** the first transfer keeps a backlog too, up to its own size and without fetching. A target that receives the writes
  then needs one copy.
- **Third fix:** the first transfer also fetches the writes that its target misses, in the background, until the backlog is as large as the transfer. Fetching
  without that bound would make a rebuild copy checkpoints that are overwritten before it ends. With it, the waste is at most one transfer and one round of fetches.
- **Rejected:** a longer history, which enlarges every directive and only moves the limit.
- **Cost:** the target holds the batches of all epochs of one transfer.
- **Limits:** a backlog ends if its unretained batches exceed half of the available space, or if the target misses a commit's directives
  or cannot fetch its batches. Another transfer then follows. A server that is slower than the writers cannot catch up.
- **Test:** `LongTransferTest`, with and without the writes reaching the target. Both need one copy.
