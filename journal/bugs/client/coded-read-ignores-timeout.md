# A coded read could outlast `unreachable_timeout` if a third member was silent or had a failing disk

Status: fixed

Found by the developers, when they repeated the script of [a peer's read errors](../losses/peer-read-error-flags-intact-replicas.md) on the merged fixes. Release 0.9.0 times out.

**Symptom.** Two members of a 4+2 group are dead, and a third is paused or fails its reads. With a timeout of 8 s, a read had not ended after 40 s, and in one run after 280 s.
With three dead members it timed out.

**Cause.** An item timed out only while none of its requests was at a live member. Each live member took 5 s to fail its decoding, and the item had moved on to the next by then.
Also, since [progress is judged per item](../../design/write-progress.md), any response restarted the timeout, even one with only errors, and errors from a suspected server counted as no failure.

**Fix.** Only a response that completes an item is progress, and every error that a server sends counts as a failure. A degraded route is unreachable while its group has fewer than k members
that are not bypassed. A request on such a route, or a degraded one after a failed decoding, does not suspend the timeout, which is checked before each further attempt to decode.

**A sibling,** found by a model tester of the core, and also in 0.9.0: a value of up to 16 KiB has no degraded route, since any member answers for it. With the group partitioned into halves, its read ignored
the timeout, because one of the slowly failing members always had a request. Such an item now counts as being decoded. Reading its cells from their owners would even succeed there, and was not built.

**Tests.** `CodedReadTest.SmallValueTimesOutIfNoMemberReachesEnoughPeers`, `CodedReadTest.TimesOutIfTwoMembersAreDeadAndAThirdIsSilent`, and `test_coded_read_times_out_without_enough_members` with real processes.
