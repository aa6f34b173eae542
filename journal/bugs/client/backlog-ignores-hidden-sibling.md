# The backlog can exhaust a hidden cgroup that another container shares

Status: limit

Found by the model tester of the [earlier fix](backlog-exceeds-hidden-limit.md). The model's cgroup and its hidden parent both allowed 1,200 MiB, and another process in the parent used 800 MiB.
The backlog made the kernel kill that process.

**Cause.** The library trusts a limit that it can see.

**Why it remains.** A cgroup namespace shows neither the parent's usage nor its other children, and `hierarchical_memory_limit` is the same with and without the parent's limit. The only
safe rule would be no backlog in any container, also where its limit is reserved, as it is if a parent's limit is the sum of its children's. The manual states that condition, and
`write_buffer_bytes` turns the backlog off.
