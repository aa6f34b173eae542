# Many slow hosts with large records do not fill their links

Status: open

- **Found by:** the model that designed the [memory for pieces](../../design/piece-memory.md).
- **Symptom:** 24 hosts at 30 Mbit/s write records of 16 MiB to three servers at 24% of their links' rate, in a simulation.
- **Cause:** a server reserves a record's whole size before its first piece, and has 64 MiB for that. Only four hosts send to it at a time.
- **Tried:** twice that memory gave 43%. It was not kept: all 24 hosts would need 384 MiB, and records of 64 MiB already take a server
  [near its budget](../../design/memory-budget.md). A full fix writes the pieces to the disk as they arrive. The same need for whole records
  keeps [relayed ones](../../design/link-scheduler.md#hosts-that-are-all-limited-alike) below 85% of the links' rate.
- **Test:** `SlowJobTest.KnownIssueManySlowHostsFillTheirLinksWithLargeRecords`.
