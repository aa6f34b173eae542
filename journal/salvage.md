# Repair without an intact replica, and lost data

## Problem

Damage was one flag per replica, cleared by a full copy from one peer. With one flipped bit on each replica, in different
chunks of an old snapshot, every copy failed, no replica certified, and the container never committed again. The same
happened when an epoch's two copies were really gone, and `epoch show` said "waits for 0 servers []".

## Options for the repair

Only the last was built; the others failed on paper.

| Option | Verdict |
|---|---|
| let damaged replicas certify | Commits continue, but nothing is repaired, and a commit no longer implies two usable copies. |
| fetch the damaged record from a peer | Replicas merge and trim independently, so the peer may have no such record. It does not help with a damaged index. |
| a full copy that changes its source at the damaged key | Fails when one chunk is damaged in different epochs, and mixes one source's dropped tombstones with another's hidden records. |
| merge the changes between retained epochs | Chosen. They are equal on all replicas whatever their layout. Damaged payloads, damaged indexes, missing files, lagging members and empty disks become one case. |

The price is a read of all copies of the group. It is paid only after the ordinary full copy has failed.

## Options for lost data

| Option | Verdict |
|---|---|
| accept a loss automatically | An empty directory can be a drive that is not mounted. The operator decides. |
| keep the loss in the coordinator's log or the manifest | Reads, transfers and aggregation would each need to consult it. |
| one marker for the whole group | Every object created later would fail to list, for good. |
| three record kinds that behave like the tombstones | Chosen. Transfers and compaction carry them unchanged, later writes hide them, and they erase the older values. The command supplies the object ids, which an emptied server cannot know. |

Falling back to an object's last intact definition would keep more data readable. It was rejected because the lost epoch
may have resized or re-created the object. Since a new declaration therefore gives up the object's earlier data,
`loss accept` first keeps the last intact epoch as a named snapshot.

A relaunched job at first restarted from the damaged epoch, and stopped with `data_lost`. Restarting from the snapshot for
as long as it exists would discard every later checkpoint, and reading the whole newest epoch to test it doubles the restart
time. The snapshot therefore records the last lost epoch, and the takeover compares that with the last full checkpoint.

## What failed

The property test (three stores, random damage, compared with a model) passed its 60 default seeds at once. More seeds
found two wrong answers:

- Seed 349: the merge moved every record to its retained epoch. A later `kEraseKey` with an epoch limit then spared a value
  that it should have erased. Values and erasing records now keep their epochs.
- Seed 314, after that fix: an unreadable write inside a lost key range relied on the range's marker, which a deletion
  between the two had ended, so it read as fill values. It now gets a marker of its own.

2,500 seeds passed afterwards.

## Known imprecision

A member with a damaged index distrusts its other records of the same keys and epochs, since an unknown record could hide
them. Overlapping index damage on all members, between the same two retained epochs, is therefore reported as lost even if the union is complete.
Proving completeness would need the commit digests, which are dropped after installation.
