# A server reported nearly 2^64 live bytes

Status: fixed

- **Found by** UndefinedBehaviorSanitizer in the simulator's `sparse` profile, before the release.
- **Symptom:** until its next analysis, a server's estimate of a container's live bytes was too low, or wrapped around. A quota could then abort an epoch.
- **Cause:** the estimate subtracts a cached count of dead bytes, which is valid for one revision of the container's segments. After the last segment was removed, the revision started at 0 again.
- **Fix:** each new sum gets a new revision.
- **Test:** `ManifestLogTest.SumOfSegmentBytesRepeatsNoRevisionAfterItsLastSegment`. With a temporary check for the underflow, one of 100 `sparse` seeds failed before the fix, and none after it. A first guess, segments without replicas, changed nothing.
