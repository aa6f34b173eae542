# A full host budget can be exceeded by one record per process

Status: open.

**Found by** a review of the host budget; see [agent.md](../docs/reference/agent.md#the-host-budget).

**Cause.** A process with no outstanding batch never waits, so that a paused one cannot starve it. Ranks that share
nothing and see no rank count cannot divide the budget.

No fix was tried, and there is no test yet.
