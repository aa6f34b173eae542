# Repeated record requests delayed busy servers

Status: fixed

- **Found by** the developers, when the script for [many containers](../../measurements/fix-costs.md#many-containers-and-groups) exceeded its timeout.
- **Symptom:** with 4,096 groups on three servers, concurrent commits in 120 containers took 43 to 73 s, against 27 to 32 s in 0.5.0.
- **Cause:** while a commit awaited the servers' records, the leader repeated its request every `heartbeat_interval`. Each request is the
  container's whole directive, with the digests of all groups, so a slow server got more work: three to five requests per commit.
  Release 0.5.0 repeated them too, less often, probably because its manifests were smaller.
- **Wrong guess:** the background analysis, which took 1% of a server's profile in both releases.
- **Fix:** a request that has been sent is repeated only after `suspect_timeout`. The same commits then took 22 to 25 s, against 22 to 28 s
  in simultaneous runs of 0.5.0.
- **Cost:** after failed manifest writes in two failure domains, a commit can return that much later.
- **Test:** `ClientFaultsTest.SlowServersGetOneRecordRequestPerSuspectTimeout`.
