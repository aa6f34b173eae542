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

## Index damage in different epochs

At first a gap covered all epochs between two retained ones. Three members that had lost the segments of epochs 1, 2 and 3
respectively, with only epoch 3 retained, reported a loss although each epoch had two intact copies. A review found it; the
property test did not, because it demanded no loss only when one whole replica was intact.

| Option | Verdict |
|---|---|
| request every epoch as a view | Not built. Aggregation preserves only the retained views, and overwritten data would be transferred. |
| unite all readable records | Wrong. One member's value reappears if another has dropped its tombstone, and a damaged merged record silently loses bytes of earlier epochs. |
| gaps with epoch ranges, and tentative records | Chosen. A member also sends the visible records below its gap, with their stored epochs, and the merger overlays them. A stream still has at most one version of each byte per retained epoch. |

Three rules prevent the wrong answers of the second option: a gap extends up to the tombstone horizon; it extends down to
the previous retained epoch if the damaged segment was rewritten; and the longest complete prefix of epochs comes only from
members that have all of it. With one rule disabled at a time, 3,000 seeds of random damage detected only the first
(seed 2,312), so scripted tests cover all three.

The first version of the test that demands no loss failed at seed 210 through its own error: it damaged a compacted segment
into which the designated intact copy of an epoch had moved. Corrected, it found false losses in 5 of 3,000 seeds (the first
was 264), because a gap also extended down if an *intact* rewritten segment overlapped it. Such a segment's records in the
gap are now sent with the previous epoch, so only their bytes from earlier epochs stay visible.

## Known imprecision

[aggregated-epochs-declared-lost.md](../bugs/losses/aggregated-epochs-declared-lost.md) narrows the rule for merged records, and lists what remains.
