# Rebuilds, drains and catch-ups took the links from checkpoints

Status: fixed

Found by the model testers of the stalls and of the limits, and on [400 machines](../../measurements/where-the-time-goes.md).
[background-traffic.md](../../design/background-traffic.md) has the decisions and their gains.

| Symptom | Cause | Fix |
|---|---|---|
| Beside a rebuild of records of 1 MB, a checkpoint of 9 s took 23 to 34 s. | A part held a whole record, whatever size was requested. It blocked both links until the writers had no request left to compete with. | Parts travel in pieces, and a larger reply is charged. |
| A drain slowed an 8+2 checkpoint as much. | All learners read from the drained server, whose parts bypassed its outbound scheduler. | They take their turn. |
| A slow server spent half of its processor on its peers' rebuild. | Only received bytes had a share. | Sent ones count against it too, and a slow server is the last choice as a source. |
| The catch-up of a skipped host, or of a rack that returned just before the commit, made the next checkpoint up to three times as slow. | A server that had seen no outage was assumed to lack little, and fetched at the weight of writes. | That depends on the bytes that it lacks, and on its verdict. |
| A commit waited 11 s for the repair of one group. | One source decoded all of it, in parts that were sized for, and queued behind, the rebuild's streams. | All sources send a share, and urgent streams have their own slots, reads and part size. |
| A commit waited 5 to 9 s for the third copy of a skipped server. | The server had been idle for so long that its verdict had ended. | The certifier uses the leader's record of the skip, and each deadline starts at once. |
| After a faster checkpoint, a slow host got too few verdicts. | The detector took no samples below half of a peak rate that never decayed. | It now judges a server below a third of the median, and the peak decays. |

**Tests.** `BackgroundTrafficTest`, `SkippedMemberTest.CommitDoesNotWaitForASkippedServerWhoseVerdictHasEnded`, `EarlyReturnTest`, `SlowServerCountTest.AnEarlierHigherRatePreventsNoVerdict` and `SlowServerDetectorTest.PeakRateDecaysAfterTheLinksHaveBecomeSlower`.
