# A short silence aborted a checkpoint that was older than `unreachable_timeout`

Status: fixed

- **Found by** the model tester of the limits. It explains the abort of an 8+2 checkpoint on 3,200 servers.
- **Symptom:** a buffer drained steadily for longer than `unreachable_timeout`. An outage of 1.5 s then aborted the epoch with "only 0 of the 3 replicas answered".
- **Cause:** the timeout ran from a batch's submission, so its wait for credit counted. Reads measured from an item's first request, and failed in the same way.
  So did a partitioned writer whose relays advanced, without any further outage.
- **Fix:** a batch's timeout runs from the last time at which enough members were usable, directly or through a relay that has not yet failed. A read item's runs from
  the last response of a member that has not failed it repeatedly. See [the design](../../design/write-progress.md).
- **Test:** `ProgressTest.ShortOutagesDoNotAbortAWriteThatOutlastsTheTimeout`, `ShortOutagesDoNotFailAReadThatOutlastsTheTimeout` and `RelayedWriteMayOutlastTheTimeout`.
