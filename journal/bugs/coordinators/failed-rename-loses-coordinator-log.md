# A rename that failed for lack of space lost a coordinator's log

Status: fixed

- **Status: fixed.** No release had this bug; [the retry on a full drive](../space/coordinator-reserve-is-exhausted.md) introduced it.
- **Found by** the model tester `reserves`.
- **Symptom.** After one injected `ENOSPC` in an exchange of the log files, a sole coordinator exited, and then had no log.
- **Cause.** The retry listed the files again, but kept its record of the absent `raft.log`. So it took `raft.log.old`, the only log,
  for the spare file and overwrote it.
- **Fix.** The retry forgets both files first, and then proceeds exactly like a start.
- **Cost.** None.
- **Test.** `ReplicatedLogTest.SoleVoterKeepsItsLogIfARenameFindsNoSpace`, for each of the three renames.
