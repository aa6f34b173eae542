# A jump of the leader's clock ended a snapshot's lock

Status: fixed

- **Found by** comparing the fault model, which includes clock jumps, with the security guide. Shown in simulated time.
- **Symptom.** While the leader's clock was two days ahead, a snapshot that was locked for a minute could be deleted. A lock that was taken while the
  clock was behind had ended once it was corrected.
- **Cause.** Both its end and the deletion used only the time of the log entry.
- **Fix.** Heartbeats carry each server's time. The leader refuses the deletion while their median is before the lock's end, and extends a new lock
  by the time that its own clock is behind. Offsets of up to 2 s are ignored. The log is unchanged.
- **Rejected.** Measuring a lock in the log's uptime: each outage would extend it, and a rebuilt log has another uptime.
- **Limit.** A jump of the leader's and of most servers' clocks still ends a lock. Servers of 0.9.0 report no time.
- **Tests.** `CredentialEndTest.JumpOfTheLeadersClockEndsNoLock` and `LockLastsItsDurationIfTheLeadersClockWasBehind`.
