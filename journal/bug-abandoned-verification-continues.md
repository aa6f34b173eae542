# A verification kept reading after its caller had disconnected

- **Found by** simulator seed 30114000 at `883a30b`, the only failure in 50,000 seeds.
- **Symptom:** "no progress while checking retained epochs". The comparison of the replicas timed out 13 times in a row.
- **Cause:** one scan of a replica needed about the 3 s that the comparison waits. The server finished each abandoned scan, which
  then shared the disk with the retry, so that timed out too.
- **Fix:** the scan ends at its next key once the connection has closed. The seed passes at `883a30b` with this change alone.
  Reading small chunks concurrently did not make it pass, and was dropped.
- **Cost:** one check per key.
- **Open:** similar seeds can still fail. With 64 KiB of memory, a sixteenth of what a config allows, `DiskQueue` runs one or two
  reads at a time, so one scan alone can exceed 3 s. The phase takes 434 s, against 28 s with the queue depth of 1 MiB. The `verify`
  command has no such timeout. At `947d21f`, 2 of the 50,000 seeds from 30200001 fail, both with 64 KiB. In 30202561 the comparison
  times out. In 30200784 the servers answer about two listings per second, so a writer's epoch outlasts its phase.
- **Test:** `ReadServiceTest.VerifyStopsWhenItsConnectionCloses`.
