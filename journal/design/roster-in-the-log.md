# Keeping the leaders of two rosters apart

**Problem.** Pins, deletions and queries need no witness, so only the coordinators can exclude a second leader. [Three sequences](../bugs/coordinators/resize-leaves-two-leaders.md)
gave the old and the new roster a majority each. `spec/roster.pml` finds each without its rule, and none with all.

| Option | Verdict |
|---|---|
| a flag in the roster's file until the voter has recovered | An old disk forgets it with the roster, so it needs a second mechanism. |
| no majority restart during any resize | An addition is safe without the rule, and would stop for good if the first added coordinator failed. |
| a lease from the witnesses for every answer | Pins must succeed while servers are down. |
| Raft's joint consensus | A replacement must work without a leader. |
| **the leader logs its roster, and a change is a revision that a record quorum must have** | One stored fact tells whether a removal has finished, and makes the witnesses refuse the old roster's log. |

No message reaches a majority behind a partition. The command therefore needs the operator's statement whenever the logs that answer are no majority.
The earlier inference, that most servers answer and no leader does, is deleted.

## Cost

- The first leader after a resize or a replacement serves one record of the witnesses later, and not at all while too few can write.
- An interrupted removal has no leader until the missing coordinator returns or is replaced.
- A resize is refused until the cluster has protocol version 9, since an earlier log has no roster.

## Limit

An entry on the two removed voters and one remaining voter is lost if that one gets an old disk before the removal ends. The command refuses lagging coordinators,
so this takes a partition right after its check too. The witnesses refuse the log if the entry was a confirmed change, and a pin without a record quorum [needs two remaining voters](results-without-witnesses.md#pins-and-removals).
