# A failover took containers times servers

Status: fixed

- **Found by** the model tester of the regressions.
- **Symptom:** with 400 servers and 4,000 containers, the first commit after a leader's restart took 5 to 14 s, against 0.7 s without the containers.
- **Cause:** the new leader described every container to every server. The servers' windows of reports then counted bytes, although a nearly empty report
  costs the leader as much as one of 256 bytes, so a seal report waited behind 80,000 of them.
- **Siblings:** a change of the members queued every container for each affected server in one step, and the directives to the witnesses had no limit per step.
- **Fix:** a server registers with [a token per container](../../design/sending-only-changes.md), and gets only those that differ.
- **Limit:** a restarted server has no tokens, and gets every container.
- **Test:** `LargeStateTest.NewLeaderSendsOnlyTheContainersThatHaveChanged`.
