# One server's faulty link blocked every checkpoint

Status: fixed

- **Found by** the model tester of the network.
- **Symptom:** one of six servers got a flipped bit per 8 MB. An epoch of 16 MiB chunks was still open after 700 s and 83 GB, with a healthy status, and `epoch_timeout` did not end it.
- **Cause:** each acknowledged piece and each new attempt counted as progress, so the writer never skipped the server. It repeated the batch in every tick.
  Its heartbeats claimed progress as long as any batch was pending.
- **Fix:** a member that has failed a batch four times is skipped, or reached through a relay, and counts as unreachable for that batch. Retries back off. A heartbeat now says
  whether the writer only waited, which extends `stall_timeout` but not `epoch_timeout`. See [the design](../../design/write-progress.md).
- **Test:** `ProgressTest.MemberBehindAFaultyLinkIsSkipped`, `MembersBehindFaultyLinksAreReachedThroughARelay`, `WriteOverOnlyFaultyLinksBacksOffAndTimesOut`
  and `EpochTimeoutEndsAWriteOfWhichNoBatchIsAcknowledged`.
