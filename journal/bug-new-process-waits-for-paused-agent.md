# A new process waits for a paused agent longer than a short writer_timeout

Status: open.

**Found by** the simulator (seeds 20114124 and 20139436 of 0.4.0).

**Cause.** A rank's successor does not know `writer_timeout` before its first answer, and waits `lag_timeout` for the
agent. Its predecessor's lease expires first, and the epoch aborts.

**Considered, not built.** Sending the first requests directly after `suspect_timeout`. Every process of a large launch
with slow agents would then connect to the coordinators.

**Test.** `AgentSessionTest.KnownIssueSuccessorOfARankOutwaitsItsLeaseAtAPausedAgent`.
