# Many slow hosts with large records do not fill their links

Status: open

- **Found by:** the model that designed the [memory for pieces](../../design/piece-memory.md).
- **Symptom:** 24 hosts at 30 Mbit/s write records of 16 MiB to three servers at 24% of their links' rate, in a simulation.
- **Cause:** a server reserves a record's whole size before its first piece, and has 64 MiB for that. Only four hosts send to it at a time.
- **Test:** `SlowJobTest.KnownIssueManySlowHostsFillTheirLinksWithLargeRecords`.
