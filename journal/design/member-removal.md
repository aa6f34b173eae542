# Removing a member while epochs are open

## Problem

Seeds 52761, 108940, 109079 and 149825 of 200,000 (at `db6e5aa`) aborted an epoch with "the digests differ" after one
server failure. Their logs show the same two events, in either order, while the epoch was open:

| Seed | Removal | Failure | Batches lost |
|---|---|---|---|
| 52761 | 20.03 s | a process ends at 20.15 s | 1 of 10 |
| 108940 | 8.57 s | a process ends at 8.60 s | 3 of 28 |
| 109079 | 4.55 s and 4.70 s | power loss at 4.50 s | 1 of 36 |
| 149825 | 14.13 s and 14.28 s | power loss at 14.25 s | 1 of 22 |

A client drops a batch after two acknowledgements if it can skip the other members. The planner allowed one removal per
group and open epoch, reasoning that the other copy remains. That spends the one failure that an epoch must survive.

## Options

| Option | Result |
|---|---|
| The client skips no replica while it knows of a newer map | Built. One seed of 200,022 failed instead of four: a client with a current map can also hold its two acknowledgements from the surplus member and one other. |
| Remove only while no epoch is open | Reasoned. Overlapping epochs, or a second container, starve a drain. |
| The removed server stays a repair source | Reasoned. The certifier would need reports of non-members, and a drained server could not be stopped when the map says so. |
| The member hands over its pending batches first | Reasoned. It must first stop accepting new ones, and an unreachable member can do neither. |
| **Depart, then remove** | Chosen. |

The map marks the member as departing. Clients keep sending to it, so that the departure can be cancelled at no cost,
but do not count its acknowledgement. It is removed once the epochs that opened before the mark are decided. Later
epochs never delay it, so a drain ends although an epoch is always open (`DrainEndsWhileAnEpochIsAlwaysOpen`).

The rule needs three more parts:

- **A current map.** The join returns the map version at which the epoch opened. The client sends at once, but counts a
  quorum only under that map or a later one. `GroupMoveTest` loses 128 of 129 batches without this, or if departing
  members count.
- **Rejoining.** A server that is removed and added again drops its batches when it applies the removal. So it is added
  only after it has reported that map, and a client forgets an acknowledgement when the member's assignment changes. No
  seed showed either case; the second came up while writing `spec/departure.pml`.
- **Cancellation.** With four servers and two down, the departing member is the only possible second copy.

## Cost

A move takes one more map change, about 150 ms, and waits for the epochs open at that moment. A removed server that is
down departs when its learners are added, so an idle rebuild takes no longer: 0.52 and 0.57 s, against 0.66 and 0.72 s
before, on an idle 8-core VM (the builds also differ in other changes).

`--profile membership` was added to make the failure frequent. It does so only modestly: 2 of 10,000 seeds failed before
the fix, ten times the general rate. It did find an older hang, in 11 of 99,000 seeds: successive drains filled a group
with eight live members, so no learner fitted, and fewer than three were staying, so none could be removed. Leaving
members now witness a removal from a full group.
