# Holes that preceded the manifest damaged all replicas after a restart

Status: fixed

- **Found by** the model tester `repairs`, in an unreleased [fix for full disks](../space/manifest-blocks-deletion-on-full-disk.md).
- **Symptom:** full servers restarted, and a scrub marked all three replicas as damaged. Their salvages had no space, and deletions freed none.
- **Cause:** the durable manifest still listed the punched payloads. A scrub reads dead versions too, until an analysis removes them.
- **Fix:** a nearly full server neither scrubs nor exports a recovered container before its first analysis.
- **Cost:** a transfer from such a server waits for that analysis.
- **Limit, by reading:** a server that is no longer nearly full can still mark the replica as damaged, and then repairs it.
- **Test:** `SpaceReserveTest.ScrubOfAFullStoreWaitsForTheFirstAnalysis`. No test covers the transfer.
