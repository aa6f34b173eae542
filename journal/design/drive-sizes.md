# Placement by drive size

## Problem

Every server had the same number of replicas. With three servers of 60 MB and three of 480 MB, writes failed while the large
ones were 87% empty. They now take 240 MB of random data with every server between 42% and 46% full.

## The weight

| Option | Result |
|---|---|
| The capacity in each report | Rejected. It is the free space plus the server's own, so other users of the file system would move data all the time. |
| A weight in the config | Rejected. It is wrong by default, and after every change of a drive. |
| The size, rounded to a fixed scale | Rejected. Equal drives near a boundary would differ by a whole step. |
| The file system's size at each start, replaced by a known weight within 10% | Chosen. |
| Equal shares until the small drives fill | Rejected. It has the best checkpoint time at first, but moves the most data when space is shortest. |

Weights are in the log but not in the cluster map, so 1,200 registrations do not publish 1,200 maps. The choice between
`drive-size` and `equal` is in the map, which servers store, so a rebuilt log does not undo it. In the config, it could
differ between coordinators, and each election would move data. No weight is capped: a cap would bring back the failure.

## The planner

A replica moves if its target's count divided by its weight stays below the source's. For equal weights that is the earlier
rule. The table is for the planner alone, in CPU time on one busy machine. *Usable* is the part of all drives that is filled when the
first is full. There are 256 groups, or 12,000 on 1,200 servers.

| Servers; sizes | Usable before | After | Moves (fewest for that result) | Slowest plan | Plan once settled |
|---|---|---|---|---|---|
| 6; 1 and 8 | 22% | 100% | 301 (300) | 0.14 ms | 0.01 ms |
| 12 in 3 racks; 1 and 4 | 40% | 99% | 234 (234) | 0.14 ms | 0.01 ms |
| 1,200 in 40 racks; equal | 100% | 100% | 0 | 1.2 ms | 1.2 ms |
| the same; 1 and 4, by rack | 40% | 100% | 10,800 (10,800) | 17 ms | 1.3 ms |
| the same; 1, 2, 4 and 8 in each rack | 28% | 98% | 11,219 (11,218) | 16 ms | 1.3 ms |
| 1,200 in 3 racks, one of size 4 | 50% | 50% | 0 | 4.7 ms | 4.7 ms |
| 1,200 in 4 racks, one of size 8 | 36% | 40% | 3,042 (3,000) | 9.4 ms | 3.6 ms |

In the last two rows the failure domains are the limit. The cost in checkpoint time follows from the largest server's share of
the replicas, 48 instead of 30 in the fourth row; it was not measured on separate machines.

## What failed

- **One ordered set of all candidates.** In the last two rows a settled plan took 73 and 38 ms, every 600 ms on the leader,
  because each search passed all servers of the large rack. One set per domain fixed that, and slowed the large plans from 10 to 17 ms.
- **Moving only groups without a lagging member,** as before. A server whose drive was replaced by a smaller one could neither
  catch up nor give its groups away. A group's only lagging member may now move.
