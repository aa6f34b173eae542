# A paused coordinator aborted an epoch with a short stall_timeout

Status: fixed

**Found by** the simulator (seed 20105679 of 0.4.0, and later seed 695, in which a writer waited over 4 s for a coordinator without power).

**Symptom.** `stall_timeout` aborted an epoch whose ranks were alive, while one coordinator was paused.

**Cause.** Earlier partitions had raised the client's silence timeout to four `suspect_timeout`s, so it probed another
gateway only after `stall_timeout`.

**Fix.** A connection limits that timeout to a quarter of the shortest `writer_timeout` or `stall_timeout` in its
responses, and at least `suspect_timeout`. An agent's connection sees the same responses. With five
coordinators, the same quarter limits the wait for the first probe, whose target may be silent too.

**Cost.** None with the defaults. With timeouts below 16 `suspect_timeout`s, clients probe overloaded coordinators more
often.

**Test.** `CommitWaitTest.RankLeavesAPausedGatewayWithinAShortStallTimeout`, and
`LeaderChannelTest.PassesTwoSilentCoordinatorsWithinAShortWriterTimeout`.
