# Hosts and racks as units of operation

## Problem

Every command took one server. Removing a host of eight drives moved 201 replicas instead of 160, and adding one copied 1.6 times its data. Nothing checked a planned stop or
postponed its rebuild. Status printed 3,221 lines for 3,200 servers, and one rebuilt dead drive failed `status --check` for good.

## Moves

`rack_test.cc` counts the copies with scripted servers, in racks of eight. New and returning servers start 3 s apart. Each row adds to the one above.

| Copies, over the minimum | Drain and its reversal | Add 4 servers to a rack | Add a rack of 16 | A lost rack returns |
|---|---|---|---|---|
| one request for all servers; plans reserve the shares of servers that are still down | at most 1.1 | up to 1.41 | 1.9 to 2.7 | 1.7 to 1.85 |
| only moves from above the final share to below it, while there are any | 1.00 to 1.01 | 1.00 to 1.01 | 1.00 | 1.00 |

**The reservation alone was a wrong guess.** Once a rack has a member of a group, its other servers cannot take that group. The greedy plan then moved the replica to any old
server that had just given one away, and later moved it again. The final share of a rack is limited to one replica per group.

Waiting with the rebalance until all servers are up was rejected: with one dead drive anywhere, every addition would wait for a timeout.

## Maintenance

| Question | Decision | Rejected |
|---|---|---|
| Where is it stored? | an end time per node, in the cluster's uptime | a state in the map, which every server and client would receive |
| Who checks the stop? | the leader; the log refuses the request if another has applied since | the command, which lets two operators each stop a rack |
| Does a node in maintenance count before it stops? | as stopped | by its state, which has the same race |
| When does the rebuild start? | `rebuild_delay` after the end | at the end, which rebuilds a rack that is still booting |
| Does the command stop the nodes? | no | it has no access to other hosts' service managers |

A change of leader lengthens a maintenance by the time since the last log entry, 11 s in the test. The command states which coordinators are ready, since it has just asked them.

## The leader's steps during a rack's rebuild

3,200 servers in 20 racks, with 100 three-way and 100 coded containers that have each written all of their groups. A throwaway test called the leader's functions directly
and measured CPU time, on a machine with a load average near 90. It left out the directives and reports, so **the whole leader was not measured at this size.**

| Step, ms | Before | After | Change |
|---|---|---|---|
| plan, while the rack is down | 26 | 0.8 | a group with one member down needs no plan |
| status; plan, while 9,600 learners copy | 1,240; 680 | 15; 32 | each replica lists its lagging containers. A query of any replica used to scan all those of its server. |
| apply the additions | 550 | 12 | an entry adds at most 65,536 pairs of replica and container |
| find the changed map entries | 47 | 11 | compare encodings, instead of copying the map |
| pack the map | 37 to 130 | 14 | no copy of the groups |
| plan with removals | 43 to 56 | 35 to 56 | none |
| first status of a leader | 51 | 45 | none; it builds the space forecast |

The second row's "after" had fewer learners, because of the third row's limit. That limit spreads the start of this rebuild over 30 entries, or 100 s; with up to six containers it has no effect.
