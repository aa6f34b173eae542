# Key lookups aborted servers once the segment locator was full

Status: fixed

- **Found by:** the model tester `storage`.
- **Symptom:** with about 6.7 million keys per server, concurrent lookups ended one to three replicas with
  `check failed: state.phase != Phase::kCovered`.
- **Cause:** before it cleared a full table, `SegmentLocator::add_segment` reset the segment's phase to `kProbed`, and then awaited
  the read of its index. Lookups during that read queued the segment again, and the second addition failed the check.
- **Fix:** the phase stays `kQueued` until the addition ends or is abandoned.
- **Cost:** none.
- **Test:** `SegmentLocatorTest.LookupsDuringTheClearingOfAFullTableQueueNoSegmentTwice`.
