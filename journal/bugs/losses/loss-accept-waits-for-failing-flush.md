# `loss accept` waited for a member whose flush kept failing

Status: fixed

- **Found by** the model tester `acceptance`, from reading. The model fixer `salvage` repeated the server's part in simulated time.
- **Symptom:** a member had installed the accepted loss, but could not sync its manifest. It kept reporting the loss without a repair
  error, so the command [neither chose another member nor ended](loss-accept-follows-one-report.md).
- **Cause:** a repair's error was recorded only when its attempt ended, and the attempt repeats that sync until it succeeds.
- **Fix:** each failed sync records the error, which `cluster status` also shows as `repair_failed`. No cost.
- **Test:** `LostSegmentTest.FailingFlushOfAnAcceptedLossIsReported`.
