# A verification kept reading after its caller had disconnected

Status: fixed

- **Found by** simulator seed 30114000 at `883a30b`, the only failure in 50,000 seeds.
- **Symptom:** "no progress while checking retained epochs". The comparison of the replicas timed out 13 times in a row.
- **Cause:** one scan of a replica needed about the 3 s that the comparison waits. The server finished each abandoned scan, which
  then shared the disk with the retry, so that timed out too.
- **Fix:** the scan ends at its next key once the connection has closed. The seed passes at `883a30b` with this change alone.
  Reading small chunks concurrently did not make it pass, and was dropped.
- **Cost:** one check per key.
- **Test:** `ReadServiceTest.VerifyStopsWhenItsConnectionCloses`.

## A small disk queue serialized reads

- **Found by** seeds 30200784 and 30202561 at `947d21f`, both with 64 KiB of server memory.
- **Symptom:** one scan alone exceeded 3 s, and servers answered about two listings per second.
- **Cause:** `DiskQueue` limits its depth by the memory, but charged each request at least 16 KiB, which describes the device's time and not
  memory. It thus ran one or two index reads at a time.
- **Fix:** the minimum charge is 1/512 of the largest depth, which is still 16 KiB from 16 MiB of server memory on.
- **Check:** any change alters what a seed does, so both were replayed on the old code, with the fix enabled only from the failing phase on.
  That phase then took 36 s instead of over 200 s, and 70 s instead of over 860 s.
- **Cost:** a server below 16 MiB can have more small requests in flight.
- **Tests:** `UncachedReadTest`. Without the fix, its verification takes 4.5 s and its listing 3 s of simulated time.
