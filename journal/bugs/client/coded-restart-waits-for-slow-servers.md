# A coded restart waited for its slowest servers, and repeated its requests under overload

Status: open

Found by the model testers of the stalls, the recovery and the limits. The four cases that they showed are fixed, and a relative of the first remains.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With five of 48 servers at a fifth of the rate, an 8+2 restart took 35 s instead of 7 s. | More than two late servers counted as overload, which turned decoding off. | An owner is compared with its group's other members. | `FasterMembersDecodeTheCellsOfThreeSlowServers` |
| One slow disk made a coded read 30 times as slow. | That owner's window stayed at one request, and nothing moved the queued items. | Idle members take them. | `IdleMembersDecodeTheCellsOfASlowDisk` |
| With half of the servers' CPU time, a restart took six times as long. | Silent servers were bypassed, and got requests without a window. | Cells stay with a silent owner for `lag_timeout` unless k members are idle, and windows always apply. | `EvenlyStarvedServersFetchLessThanTheySend` |
| A reader whose own link was the limit received its data twice. | It had no window for its inbound link. | `InboundWindow` | `AReaderWithASlowLinkReceivesItsDataOnce` |

[The design entry](../../design/restart-balancing.md) has the figures.

**What remains.** A client that needs only one request per server, such as a small rank without an agent, has no queue to move, and no stated rates yet. It can only hedge. But a request is cancelled as a whole,
and usually has one chunk whose group has two further slow members. With five of 40 simulated servers at a quarter of the rate, such a restart takes 4.4 times the time of the other links, against 5.6 before.
Cancelling a request once two thirds of it are done, and repeating the rest, gave 4.0, and was dropped.

**Test.** `SpeedBugTest.KnownIssueCodedRestartWaitsForNoSlowServer` shows that case.
