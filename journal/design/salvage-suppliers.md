# Copies that supply data, but decide nothing

## Problem

A salvage ignored two kinds of intact records, and reported a loss: those of [a member with a gap](../bugs/losses/salvage-withholds-indexed-record.md) in their epoch, and those on
[a disk from before an accepted loss](../bugs/losses/salvage-ignores-earlier-disk.md). Neither copy can tell what is visible. Two earlier attempts to let such copies take part in that decision restored deleted data.

## Rule

The other members decide what is visible, exactly as before. Only where they name a visible record that none of them can read may such a copy supply its bytes.

| Copy | Why its bytes are the right ones |
|---|---|
| with a gap in the record's epoch | Both records have the same order key, and the unreadable one is in its batch or above its member's tombstone horizon. |
| from before an acceptance | It has the same commits, and reports those that it lacks as gaps. If the current members show a write as the last update of a byte, that is the last write in its history too. |

## Rewritten records

At first, both records had to be in their batches. But equal order keys mislead only through the unreadable record, and in two ways:

- A salvage has renumbered it, so that it has the key of a hidden record.
- A merge has given it the key of a write that a tombstone of the same epoch had erased in part, after that tombstone was dropped.

Both raise the member's tombstone horizon to the record's epoch, so no new stored fact is needed. The supplier's record can be of any kind: a merged or salvaged one has only bytes that were visible.

Accepting any order key *at or above* the unreadable one looked right too, and would cover different merges. It is wrong: the supplier may have lost the tombstone with which a higher rank erased its own write.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| match all compacted records too | A merge keeps one input's order key for the bytes of all, and a salvage renumbers its records, so equal keys prove nothing. |
| match the returned disk by order key too | The acceptance was a salvage, which has renumbered the current members' records. |
| merge the returned disk's epochs before the acceptance like any other | It would restore the accepted loss on one member, whose later commits did not delete those objects. |
| one stream record per withheld record | The merger's work grows with the square of a chunk's records. |
| **united data as before, and a small record with each order key** | Matching is one lookup per unreadable record. |

## Cost

- A member with a gap reads and sends its records of the incomplete epochs, at most one version per byte and retained epoch.
- The merger reads a returned disk's stream as far as the last unreadable record. Values above 1 MiB count as such.
- A merger of release 0.9.0 would take a withheld value for a visible one, so members send them only from cluster version 9 on.
- Coded records are not withheld, since any member that indexes one decodes it from the others.
