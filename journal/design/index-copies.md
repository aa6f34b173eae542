# A second copy of each index

## Problem

A member that lost a segment did not know which records it had contained, so its gap covered all keys of those epochs. Where the gaps of all
three members overlapped, [proofs by digest](../bugs/losses/aggregated-epochs-declared-lost.md) tried to show that their union was complete. They
inferred what a file could have stated. They took 1,200 lines and up to 17 reads of each copy, needed space for the released versions, and still
reported false losses: after different merges, after transfers, and for an obsolete file that all members had lost.

## Options

| Option | Verdict |
|---|---|
| keep the proofs | No exact check exists for their stored data. They are in release 0.8.0. |
| a verbatim copy of the index | Not built. Reads could fall back to it, but indexes hold the values of up to 32 bytes, so such data would take twice the space. |
| small indexes in the manifest | Not built. It saves a file per small epoch, but is a second mechanism, and a large manifest blocks a full disk. |
| a copy that the seal writes, or that the manifest lists | Not built. The commit would wait for a second flush, or the manifest would need another edit. |
| **a file with the entries, without values, checksums and filters** | Chosen. A background task derives it from the stored index. That one path serves new segments, older formats and damaged copies. |

The copy has the blocks of the index, so a salvage replaces single blocks. It presents the copy as a segment with unreadable payloads, which the
merger already handled. Holes and epoch limits come from the manifest, so a copy never changes.

The copy keeps each record's sort key, order key, region and block table. A member of a coded group, which indexes every record, therefore also
knows which fragments it lacks. The descriptor of a coded record must precede the checksums in its entry, since the copy omits only that last field.

## Recovery, on the same cases

`RandomDamageOfIndependentlyAggregatedStores` of 0.8.0 ran its 10,000 seeds with the copier disabled, which reproduced its 828 cases: the test's oracle finds a copy
of every record, and the plain merge reports a loss. For each seed, a second simulation wrote the copies of the undamaged disks, added them to the
damaged ones, and ran the plain merge. Every result was compared with the model, and none was wrong.

| Salvage | Losses among the 828 | Losses among all 10,000 |
|---|---|---|
| no proofs and no copies | 828 | 2,775 |
| the same, with the rule below | 808 | 2,752 |
| proofs | 24 | 1,734 |
| **index copies** | **0** | **1,619** |
| index copies, each damaged as often as the segments of its store | 257 | 1,965 |

With intact copies, no case was lost that the proofs recovered. The scripted tests of the proofs pass without them, as do their three known
issues. A lost tombstone is no longer a loss, and a real loss is exact.

**The last row is worse than the proofs.** Each store there loses at least one file, and up to a third of them, so a segment and its copy often go together. That
member has a gap as before, and supplies nothing of those epochs, although the two others may lack one of its intact records. This needs at least four
damaged files on three servers. Damage in proportion to the bytes rarely hits a copy. Such records are now [matched by their order keys](salvage-suppliers.md).

## Cost

`epochstore-bench checkpoint --servers 3 --readers 2 --seed 1`, with 200 writers and 5 epochs, against 0.8.0. The machine was loaded, so the times only exclude a large change.

| Pattern, bytes per epoch | Write amplification | Idle space amplification | Server CPU, s/GB | Median commit, ms |
|---|---|---|---|---|
| `blocks`, 130 MB | 1.005 to 1.005 | 1.004 to 1.004 | 1.60 to 1.64 | 31 to 28 |
| `tiles`, 130 MB | 1.006 to 1.007 | 1.006 to 1.006 | 2.35 to 2.18 | 48 to 45 |
| `keys`, 50 MB | 1.04 to **1.09** | 1.04 to 1.08 | 15.4 to 16.3 | 160 to 134 |
| `scatter`, 50 MB | 1.07 to **1.12** | 1.06 to 1.12 | 8.1 to 8.0 | 59 to 78 |
| `keys --value-bytes 16`, 20 MB | 1.02 to **1.36** | 1.08 to **1.46** | 57 to 61 | 208 to 196 |
| `append`, 2 writers, 500 epochs of 20 kB; median of 3 | 4.49 to 4.65 | 1.007 to 1.013 | 549 to 603 | 13.8 to 13.0 |

Checkpoints of arrays pay at most 0.1%. Small records pay about 13 bytes each, so `keys` no longer meets 1.05; that would allow 2 bytes per entry.

## What failed

- **Copies made some cases worse than having none:** 31 of the 10,000, with damaged copies. A member that knew of a lost merged write claimed its bytes, and only a
  tentative write of exactly the same epoch could fill them. `has_current_data` now also accepts a later merge, and an earlier write whose member is complete up to that epoch.
  That removed all 31, and also helps with damaged payloads and lagging members.
- **A lack of space hid a real loss.** A gap had shown the loss before the first record, but an exact loss appears at its key, after the import had failed. The merge now
  continues without the import.
- **Counting the copies without their padding** let the idle space amplification reach 1.205 in `HoleTest`. The limit now includes whole files.
- **Loading a small index through the cache** saved one read per segment, but filled the cache on servers without readers. It was reverted.

## Limits

- A segment has no copy for some milliseconds after its installation. On a full server, [its space is planned](../bugs/losses/full-server-lacks-index-copies.md) when the data is admitted.
- A restart reads every copy once in the background, since a power loss can have torn any recent one.
