# A coded restart waits for its slowest servers, and repeats its requests under overload

Status: open

Found by the model testers of the stalls, the recovery and the limits. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| With five of 48 servers at a fifth of the rate, an 8+2 restart takes 35 s instead of 7 s. | More than two late servers count as overload, which turns decoding off. |
| One slow disk makes a coded read 30 times as slow. | That owner's window stays at one request, and nothing hedges the queued items. |
| With half of the servers' CPU time, a restart takes six times as long. | Silent servers are bypassed, and get requests without a window. Abandoned requests are not cancelled. |
| A reader whose own link is the limit receives its data twice. | It has no window for its inbound link. |

**Test.** `SpeedBugTest.KnownIssueCodedRestartWaitsForNoSlowServer` shows the first case.
