# The backlog got a model killed in a Linux container

Status: fixed

Found by the model tester of the clients. The memory limit was on the parent of the container's cgroup. The backlog followed the host's `MemAvailable`, and the kernel killed every
launch at its second checkpoint.

**Cause.** `MemoryProbe` took the absence of a visible limit for the absence of a limit, unless one of three Slurm variables was set.

**Fix.** Without a visible limit there is no backlog under a scheduler, in a cgroup namespace, or if the process's cgroup is not mounted. With cgroup version 1, there is also none if
`hierarchical_memory_limit` is below the visible limits. Version 2 gives a namespace no way to see its ancestors, so a visible limit is trusted there.

**Cost.** Such jobs block while their write buffer is full, as in 0.8.0, until they get a memory limit or set `write_buffer_bytes`.

**Tests.** `CgroupNamespaceNeedsAVisibleLimit`, `CgroupThatIsNotMountedLeavesNothing`, `LowerLimitOfAHiddenVersion1AncestorLeavesNothing` and `JobOfASchedulerNeedsAVisibleLimit` in `BacklogBudgetTest`.
