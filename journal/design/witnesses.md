# One bounded set of witnesses confirms changes and accepts logs

**Problem.** Two servers sufficed to confirm a change, while half of all replicas sufficed to accept a log. On 12 healthy servers, three had recorded a
takeover when all nodes were killed. The other nine accepted a backup, which issued that `owner_generation` again. Commits and other changes also had
separate publishers, each with its own reports and retries.

| Option | Result |
|---|---|
| A majority of all replicas for both | Safe, but each commit and pin would wait for 1,601 of 3,200 servers, and the weights change with every move. Kept as the fallback, and not needed. |
| Always wait for two domains | The quorums still need not intersect, and readers fail while one domain is up. |
| Up to 12 witnesses in the cluster map, changed through a joint quorum | **Chosen.** `spec/witnesses.pml` has no violation in 7 million states, and each of its six switches has one. |

The map already reaches every server, its record and the rebuild, and each change of it makes a revision. With 12 witnesses, three racks tolerate one rack and one
more server. With six they would tolerate only the rack.

**Cost.** Two alternating runs of 200 sequential calls, against the preceding commit, on one overloaded 32-core machine. The latencies are within its noise.

| Servers | Call | Median ms, before | After | Servers' CPU ms, before | After | KiB that servers write, before | After |
|---|---|---|---|---|---|---|---|
| 3 | commit of 8 bytes | 7.2, 6.7 | 6.7, 7.0 | 3.1, 3.3 | 3.0, 3.6 | 39 | 40 |
| 3 | pin | 1.7, 1.6 | 1.6, 2.1 | 0.7, 0.6 | 0.6, 0.8 | 24 | 24 |
| 48 | commit of 8 bytes | 12.6, 15.1 | 11.5, 11.5 | 15.7, 18.8 | 19.2, 20.6 | 89 | 165 |
| 48 | pin | 3.0, 2.6 | 2.0, 2.4 | 0.9, 1.1 | 3.0, 3.2 | 24 | 96 |

A pin now costs 12 manifest writes instead of three. Concurrent calls share them, and the count does not grow with the cluster.

**What failed, and wrong guesses**
- The first quorum shared two servers with every majority from four witnesses on. Clusters of four or five then stopped with two servers down, where urgent learners had
  kept them committing. Only sets of six or more now tolerate an old disk.
- Confirming with the earlier set alone during a change looked sufficient. With two restores it is not: the first backup confirms on the earlier set, and the second
  names only the next one (`WITHOUT_JOINT_CONFIRMATION`).
- The first model ended a hold when the *current* witnesses had accepted the log. Spin replaced the absent one and lost its pin. A hold lists its servers.
- Replacing a witness after `lag_timeout` changed the map at every restart of a server. It now takes `rebuild_delay`.
- On full drives, new containers had been confirmed without any record. They timed out instead, until a requested record could use the file `RESERVE`.
- The leader hid an inherited commit once drives counted as failed, which [could lower the epoch](../bugs/coordinators/inherited-commit-blocks-readers.md) after a restore.
- A hold [counted toward the quota](../bugs/log-recovery/hold-exhausts-quota.md), and an unconfirmed backup [still moved replicas](../bugs/log-recovery/unconfirmed-backup-moves-replicas.md).

**The hold.** The running servers are the same after a restore that lost a pin and after a power cycle with one dead server, which must be served. So the loss
is made harmless instead of detected. Waiting for all servers would hold epochs after nearly every power cycle of a large cluster, so only witnesses count.

**Commit times** go to the witnesses, and only the newest to other servers. A container can retain thousands of epochs, and each time has about 18 bytes.

**Limits**
- Two of three witnesses, or half of a larger set, that never return need `node remove`. No unattended rule can tell them from servers that will accept a backup.
  For the same reason, a new failure domain helps only once the earlier witnesses have recorded that it joined.
- An abort, the release of a pin and a change of the map wait for no witness. A backup that lacks one is refused once any server with it registers.
- The model omits removals and the choice of the servers, which `WitnessSetTest` and the simulator cover.

**Later steps.** A commit's decision and publication need only its groups' members and the witnesses, which must keep receiving every container. A [majority restart](majority-restart.md)
uses the witnesses to fence the earlier leader.
