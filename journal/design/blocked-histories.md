# Completing a forced rebuild of the log

## Problem

A rebuild derives each group's history from its members' records and pending batches, and checks the sum of all groups against the container's digest total. If that differs, it cannot tell which group
lacks a commit: a member on an old disk looks like one that no commit has involved. So it blocks every group whose records lag. On more than 12 servers, that is most groups for a second after each commit.

In 0.9.0, only an installed epoch ended the block. [Unwritten groups stayed blocked](../bugs/log-recovery/forced-rebuild-blocks-groups-permanently.md), and
[the totals stayed wrong](../bugs/log-recovery/forced-rebuild-leaves-wrong-totals.md).

## Options

Only the last was built. The others failed on paper.

| Option | Result |
|---|---|
| A returning member skips the blocked epochs that its own record covers. | It leaves the totals wrong. It also never unblocks a group whose members were all present, but lagged. |
| Block only the groups that have an absent member. | Members on old disks would serve an older value as the newest. |
| Store the difference of the totals in the container's record. | It repairs only the second rebuild. |
| Have the operator rebuild again once all servers are back. | It fences the jobs and invalidates the credentials a second time. |
| **The leader repeats the rebuild's calculation for the blocked groups, from their members' reports.** | One function serves both, and one log command replaces the histories. |

## Decisions

- **The placeholders of 0.9.0 stay the only marker.** The first one now directly follows the last known epoch, so a history states how far it is true. Records use the same form, and no file format changes.
- **A blocked group takes no commit.** A member's earlier record therefore stays true, and it keeps that record until the log has a better one.
- **An accepted loss unblocks its group without its digests.** The totals can then never add up, so the other blocked groups need a complete record or an acceptance too. When the last is unblocked,
  the remainder goes to one group's total.
- **A blocked group reports no loss while any server is down,** since that server can complete the total. The status is `data_unreachable` until it returns or is removed.

## Cost

Nothing while no group is blocked. Otherwise the leader decodes the container's histories in each tick in which a member's report has changed. The command needs cluster version 9.
