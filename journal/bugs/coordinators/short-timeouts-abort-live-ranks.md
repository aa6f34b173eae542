# Short timeouts aborted the epochs of live ranks

Status: fixed

- **Found by** the model fixer `requests`, who tested an exception in the fault model. It dated from
  [two](gateway-failover-exceeds-stall-timeout.md) [earlier](../agent/new-process-waits-for-paused-agent.md) bugs.
- **Symptom.** A rank wrote every 40 ms in simulated time, with 24 trials per fault and timeout. The table has the longest timeout with an abort.

| Fault | `writer_timeout` | `stall_timeout` |
|---|---|---|
| none | none | 0.9 s |
| one coordinator is paused, killed or isolated | 0.3 s | 0.9 s |
| the rank cannot reach one coordinator | 0.9 s | 1.5 s |
| the rank cannot reach two | 2 s | 2.4 s |

- **Causes.** Only `writer_timeout` shortened the heartbeat interval and the wait for a silent agent, although heartbeats report the progress
  too. So a paused agent also aborted an epoch with a `stall_timeout` of 3 s. The probe of the last coordinator came after a full backoff. The
  leader applied a timeout that was shorter than any failover, also in its verdict on an owner.
- **Fix.** A join returns the shorter of `stall_timeout` and `epoch_timeout`, which the client treats like its lease. It probes all coordinators within a
  quarter of the lease. The leader blames no process before four `suspect_timeout`s. The same trials at 0.1, 0.9, 2.4 and 3 s had no abort.
- **Second fix.** The model tester `elections` showed that an `epoch_timeout` of up to 3 s still aborted a finished epoch while the servers moved their
  sessions to a follower. A certification, and the quota's wait for an analysis, now last at least 5.8 s at the default settings.
- **Cost.** With a timeout below 2.4 s at the default settings, a lost writer is detected after 2.4 s. With five coordinators, a client
  whose gateway is silent probes the next one after at most 2.5 s.
- **Limit.** A rank that is itself paused or idle for most of a timeout has only the rest for a failover. The leader receives the same
  messages as from a rank that stays paused, whose epoch it must abort. With a `writer_timeout` of 10 or 30 s and a paused coordinator, no pause of up to
  90% of it led to an abort. With each of the three timeouts at 10 s and two unreachable coordinators, none of up to 70% did, and 2 of 6 of 80%. That takes two faults, and
  the abort is the one that the fourth promise allows.
- **Tests.** `ShortTimeoutTest`, `AgentSessionTest.RankLeavesAPausedAgentWithinAShortStallTimeout`, `RankThatWasPausedForHalfOfWriterTimeoutLeavesAPausedAgentInTime` and
  `TakeoverTest.OwnerWithAShortWriterTimeoutIsAliveDuringAFailover`.
