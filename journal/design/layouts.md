# Layouts

## Problem

The cluster had one table of three-way groups, fixed when it was formatted. Three needs did not fit it: erasure codes need groups of k+2 members, a grown
cluster needs more groups, and a small container should not involve every server.

## Decision

One value, `GroupLayout {first_group, group_count, data_count}`, serves all three. The map is an append-only list of layouts, and a container stores the
range that it uses. One function counts copies: the fewest failure domains whose loss leaves fewer than k slots. Three-way replication is k = 1 with every member in slot 0.
[Membership](../../docs/internals/membership.md#layouts) has the rules.

**Three-way behavior is unchanged.** Three messages gained a field, which changes the simulator's trace hashes. So the parent commit was patched to send the same bytes.
All 120 runs then had equal hashes: 40 seeds each of the default, `membership` and `sparse` profiles.

## Options that were rejected

| Option | Why not |
|---|---|
| a layout of its own for each small container | The map, and every scan of it, would grow with the containers. A range of an existing layout adds nothing. |
| a list of groups instead of a range | Consecutive groups are already on different servers, since placement takes the least loaded ones. A range is three numbers. |
| placing the groups in the state machine | Any later change to the placement would need a new log format. The logged result has 188 kB on 3,200 servers. |
| layouts in map deltas | A delta has no packed form, and would be several times the size of the whole packed map. So a client gets the packed map, and a server a delta with only its own new groups. Servers first got the packed map too: on 3,200 of them that was 1.3 GB, and the leader lost its leadership. |
| an absent layout in a container meaning the first one | Every reader of a container would need the map. Only the upgrade and `rebuild-log` fill it in. |
| balancing all layouts together | A checkpoint loads one layout, so its replicas must be even by themselves. |
| dividing a server's free space among the layouts by their bytes | It needs no accounting per layout. But a layout of 8 groups would then need a 24th of the cluster's data free on one server. |
| removing unused layouts | Group ids are indexes everywhere, and a reader of a deleted container could still address an emptied group. A layout is therefore permanent, and its size is limited to four times the default. |

## Slots in the planner

Two rules were added for coded groups. A test fails without each.

- **A second holder of a slot may leave with two copies.** With k+3 servers and two down, the spare takes the slot of one. If that one returns and the other is lost,
  the spare is the only server for the missing slot. It could not leave, because a removal waited for three copies, and the group stayed degraded.
- **A learner takes the slot of the member in its own domain.** Otherwise its copy conflicts with that member once it returns. Random outages converge without this rule too,
  so it only saves a second rebuild.

## Measurements

All runs shared 32 cores with other work, so only CPU times and sizes are given.

| Adding a layout of default size | 400 servers | 3,200 servers |
|---|---|---|
| packed map before; with 8+2, kB | 23; 40 | 225; 393 |
| the leader's step that places the groups, ms | 10 | 70 to 107 |
| applying it, comparing and packing the map, ms | 5 | 70 to 100 |

A slot takes no bits, since a group's members are ordered by it. Those two steps exceeded the target of 50 ms, once per layout, and were [later shortened](../measurements/scale-targets.md#changes).

The leader in `epochstore-bench ensemble --servers 400 --jobs 39 --epochs 3`, with one server down and one run each:

| Containers | CPU per commit, ms | Idle CPU | Longest step, ms of CPU | Failover, s |
|---|---|---|---|---|
| three-way, 4,000 groups | 42 | 5.6% | 36 | 1.8 |
| `--codes 8+2`, 1,200 groups | 42 | 6.5% | 43 | 1.8 |
| `--codes 1+2,4+2,8+2,2+2` | 44 | 8.5% | 37 | 1.8 |
| `--container-groups 8` | 5.4 | 4.2% | 29 | 1.6 |

No run had an election. A commit costs the same per replica whatever the code, so the cost per *group* of 8+2 is 3.3 times as high. Servers report only the groups of the container's layout.
