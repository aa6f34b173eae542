# Counting a group's accepted losses

## Problem

Digests identify a replica's contents only while no loss is accepted. A disk that [returned afterwards](../bugs/losses/returning-disk-undoes-accepted-loss.md) had the same digests as the replicas with
the markers, and other contents.

## Options

Only the last was built. The others failed on paper.

| Option | Result |
|---|---|
| A server drops its replica if its record lacks an acceptance that the log has. | Members that restart during the acceptance look the same, and would drop the surviving data. |
| The acceptance commits an empty epoch, which old disks lack. | It would close the epochs of waiting jobs, and end a restart choice. |
| The salvage raises the replica's tombstone horizon above the newest epoch. | It infers the acceptance from another fact, and cannot tell two apart. |
| **The log and each replica store a count.** | Nothing is dropped before its replacement is installed. |

## Rules

`loss accept` raises the log's count before any server accepts. A replica with a lower count is treated as damaged. It also installs nothing, supplies no transfer, and serves only the epochs from before
the acceptance. A full copy takes its source's count. A salvage lets only the members with the highest count [decide](salvage-suppliers.md), and takes the log's once all members have answered.

So an interrupted acceptance needs no cleanup. If the disk returns first, the salvage finds all data, and the loss ends.

## Cost

- The history of such a group takes the slower path of `GroupHistories`, and has about 10 more bytes.
- Between the two steps of an acceptance, the group's intact data is unavailable at epochs that commit meanwhile.
- A returning disk is reported under `replicas_damaged` until it is replaced, and its copy of the lost data is then gone.
