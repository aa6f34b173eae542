# A new process waited for a paused agent longer than a short writer_timeout

Status: fixed

- **Found by** the simulator (seeds 20114124 and 20139436 of 0.4.0).
- **Symptom:** `writer_timeout` aborted an epoch although the missing rank's successor had started in time.
- **Cause:** the successor did not know `writer_timeout` before its first answer, and waited `lag_timeout` for the agent.
- **Fix:** until it has opened a container, a process bypasses an agent that has answered no ping for `suspect_timeout`. The
  container's description then gives it the timeouts of the container and of its active run. Abandoning the agent that early was
  rejected, since a launch with slowly starting agents would start further ones.
- **Cost:** one temporary coordinator connection per process whose agent is silent at its start. An agent that only waits for the
  coordinators answers pings, and is not bypassed.
- **Tests:** `AgentSessionTest.SuccessorOfARankJoinsWithinItsLeaseDespiteAPausedAgent` and `ANewProcessReturnsToAnAgentThatWasOnlySlow`.
