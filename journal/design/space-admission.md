# Securing space before a request is admitted

**Problem.** Growth was admitted until a shortage was reported, and the report came late. Twelve finishes with 30,000 keys each paused full coordinators, and 400 concurrent new containers
blocked a deletion on full servers. Each earlier fix had added a case: shortage levels, and weights per request type that kept entries small enough for the delay.

## Coordinators

| Option | Verdict |
|---|---|
| a reserve of 64 MiB | Only moves the threshold. |
| log a capacity, and charge each epoch its largest write set when it opens | About 3 MB per open epoch in two files on every coordinator, for sets that few epochs have. The state machine would also need an exact size of itself. |
| the leader tells the voters how much to preallocate | Needs a second round trip, and the voters compact at different times. |
| **each voter preallocates four times its entries, and reports what is left and at which index** | The leader subtracts the later entries, and so knows what a majority has secured. |

An entry that does not fit waits for those in flight, whose writes preallocate more or find the drive full. On full drives each request is charged in turn. A key takes 8 bytes in a finish and about 24 more once its epoch commits,
so a compaction in between also counts that pending growth. This replaced the shortage levels and the weights.

Without hysteresis, a refusal alternated with successes, because each compaction replaces the bound by the smaller true size.

A finish that does not fit is widened to all objects. An abort would lose the checkpoint for certain, and widening only if another run has committed meanwhile.

**Limits.** One request above about 400 KB can exceed the reserve on drives that have filled since their last write. The leader's own commands are charged, but never refused.

## Servers

A manifest that is not reported full has room for 32 KiB and a deletion. A creation already waits for the witnesses' records, whose reports carry that flag, so a window of 32 KiB suffices.
Waiting for all servers would admit only about 150 containers in three seconds. So servers that are no witnesses still report late.
**Wrong guess:** that this would block deletions too. A commit waits only for the witnesses' manifests.

Writers wait up to 5 s for a full server that is freeing space, but the repair at a seal did not. With deferred replication and back-to-back epochs, that aborted an epoch in 1 of 2,000 seeds. It now waits too.
