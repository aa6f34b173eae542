# The search for movable cells saturated an agent's thread

Status: fixed

Found by the developers, in the first run of [the new balancing](../../design/restart-balancing.md) on 100 machines. It was never released.

**Symptom.** A restart of 100 fields took 38.5 s instead of 24 s. The servers were half idle, and the rate rose as the queues shrank.

**Cause.** Every 37 ms the agent visited all queued chunks of every owner with a long backlog, which in a restart is all 400,000 items. This follows from the timeline and the code; the faulty build was not profiled.
The simulator charges nothing for such work.

**Fix.** A step visits only the owners that are slow or have an idle group, and then pauses for 4 µs per visited chunk and group. The next run took 19.1 s, with other changes and on other machines.

**Test.** None measures the agent's CPU time. The pause bounds the step's share by construction.
