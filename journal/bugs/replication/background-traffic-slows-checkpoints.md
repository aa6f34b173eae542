# Rebuilds, drains and catch-ups take the links from checkpoints

Status: open

Found by the model testers of the stalls and of the limits. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| Beside a rebuild of records of 1 MB, a checkpoint of 9 s takes 23 to 34 s. | `LinkScheduler` charges a part for the requested bytes, but the reply holds a whole record. |
| A drain slows an 8+2 checkpoint as much. | All learners read from the drained server, whose transfers bypass `ReplyScheduler`. |
| A skipped host's catch-up makes the next 8+2 checkpoint three times as slow. | `is_fetch_urgent` gives its fetches the weight of writes. |
| After a faster checkpoint, a slow host gets too few verdicts. | The detector's peak rate never decays. |

**Test.** `SpeedBugTest.KnownIssueRebuildOfLargeRecordsLeavesTheLinksToACheckpoint` shows the first case.
