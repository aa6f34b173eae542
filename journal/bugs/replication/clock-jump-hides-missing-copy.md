# After a clock jump, a stuck third copy left the cluster "healthy"

Status: fixed

- **Found by:** the model tester `history`.
- **Symptom:** a server could not fetch its third copies of a deferred epoch, and the leader's clock was set back by an hour.
  30 s later, 83 of 256 groups had two copies, and `cluster status` was healthy.
- **Cause:** the deadline of a third copy compared wall-clock times. A forward jump during the epoch also counted as its duration.
- **Fix:** an epoch records the log's uptime at its first join and at its decision, and the deadline uses those.
- **Cost:** two fields per recorded outcome in log format 5. A new leader resumes from the uptime of the last entry, so a
  failover can restart the wait. The space forecast still takes a container for active by the wall clock, which only warns.
- **Tests:** `ReplicationTrackerTest.CopyIsLateAlthoughTheClockWas*`.
