# The host budget was exceeded, refused valid writes, or aborted the epoch

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** An aborted checkpoint buffered 803 MiB behind a paused agent. Exited processes kept their share. A write
that failed with `limit_exceeded` aborted its epoch.

**Cause.** A closed epoch's writer never waits for space, but its batches still went to the agent. Slots were reclaimed
only at a join or a wait. Records were checked one by one while the call was being applied.

**Fix.** The agent's transport drops a closed epoch's batches. Slots are reclaimed before a refusal. A call checks all
of its records first.

**Cost.** With a host budget, an array write splits its selection twice.

**Test.** `bindings/tests/test_budget_refusals.py`, and
`AgentSessionTest.BatchesOfAnAbortedCheckpointDoNotWaitForAPausedAgent`.
