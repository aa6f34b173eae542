# A removal counts only members that the witnesses have recorded

**Problem.** A majority restart could lose the addition of a member together with the removal that its copy had justified. The data then existed only
[on servers that the log did not know as members](../bugs/log-recovery/lost-move-strands-committed-data.md).

**Decision.** The leader asks the witnesses to record each map with a new member, and a removal counts only members of a recorded map. The members that justified a
group's last removal are therefore in every log that can be accepted, and still have their data. A server drops a replica whose addition is lost, like any surplus one.

| Alternative, compared on paper | Verdict |
|---|---|
| Add no learner without a record quorum. | A group with one copy would stay so while many servers are down. |
| A removed member drops its replica only once the removal is recorded. | It needs a new field in the directive, and a replica that is on disk without an assignment. Servers of 0.9.0 would ignore it. |
| The rejoining server keeps its unassigned replicas, and the leader adds it as a learner. | A group can be full, and the server's own addition can be lost. Every registration would list its groups. |
| The server exits and keeps its directory, as before. | One drain stops servers in all racks, and no command could use those directories. |

`spec/lost_moves.pml` has no violation in 719,000 states, and has one without the rule. **Wrong guess:** five servers and six changes exceeded 21 million states.

**Cost.** No format changes. The 12 witnesses write their manifests once per map that adds members, while the transfers run. Without a record quorum, which also
stops all commits, learners are filled and promoted, but a drain or rebuild removes no member that they replace. A new leader removes none until it has such a quorum.

**Limits**
- A lost addition costs its copy. If a group has lost a member's disk meanwhile, it lacks that copy again until the rebuild has been repeated.
- `node add` waits only for the witnesses that are up, since an operator may need the new server to retire the others.
