# A takeover that timed out ended a later launch's ownership

Status: fixed

- **Found by** the model tester `visibility`.
- **Symptom:** when a partition healed, a live owner lost its ownership, and another run committed into its container.
- **Cause:** after a timeout, the client ends the run with the generation that its takeover would have produced. If that takeover was
  never applied, a relaunch with the same `run_id` has this generation.
- **Fix:** the request names the takeover's random pin, and applies only to that takeover.
- **Test:** `RunTableTest.EndOfAnUnappliedTakeoverKeepsALaterOwnerWithTheSameRunId`.
