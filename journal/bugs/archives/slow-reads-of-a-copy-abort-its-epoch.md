# Slow reads aborted the epoch of a rollback or clone

Status: fixed

- **Found by** reading, after simulator seeds 20113452 and 20130243 of 0.4.0 had failed with very slow listings.
- **Symptom:** `stall_timeout` aborted the epoch while one rank had finished and another waited for a read of its source.
- **Cause:** a rank's own listings and writes counted as progress while they waited for servers, but the reads of a copy did not.
- **Fix:** they count too, and `unreachable_timeout` bounds them. Reads of an archive's files do not count, since they can hang forever.
- **Cost:** none.
- **Not changed:** the listings were slow because those seeds give a server 64 KiB of memory, which a config refuses. With the
  minimum of 1 MiB, the simulator holds every phase to its 200 s.
- **Test:** `ClientFaultsTest.SlowReadsOfACopyAreNotAStall`.
