# Repair, catch-up and deletion waited for space that only they could free

Status: open

- **Found by:** the model testers `storage` and `tools`.
- **Symptom:** on a nearly full disk, a repair or catch-up failed with `no_space` for good, or a deletion freed nothing.

| Cause | Fix | Test |
|---|---|---|
| Aggregation skipped every segment of a damaged replica, so the old copies of repaired groups stayed until the last repair. | If the container does not fit twice, it rewrites the readable ones, and keeps all versions of the damaged replica. A transfer without space lowers the space limit to 1.02, and a repair may use the catch-up's share of the reserve. | `FullDiskTest.Repair*` |
| A compaction that found no space was tried again only after a minute, which stalled a repair in 3 of 16 runs. | Failing transfers request it every 5 s. | `FullDiskTest.RepeatedTransfer*` |
| A lagging replica preserved the view at `installed_through`, with all objects deleted since. | After a transfer without space, it rewinds to the last retained epoch that it holds, if peers in two failure domains have installed a later commit and their copy then fits. | `ObsoleteViewTest` |
| It did not rewind if a segment had versions on both sides of that epoch. | The manifest records an epoch limit for the group in that segment, and aggregation frees what it hides. This is storage format 6. Splitting the segment instead would need free space. | `ObsoleteViewTest.KeepsASnapshotThatShares*`, `FullDiskTest.Rewind*` |
| A segment could be larger than the reserve, and compaction copies only whole segments. | A segment ends at half of the reserve. | `FullDiskTest.FreesADeletedObject*` |
| Release 0.4.0 wrote larger ones, and another program can take the reserve. | Such a segment gets any holes that it can. Otherwise compaction copies the live records of its first extents, and punches those, step by step. A division by groups would free nothing, since their payloads are interleaved. Each step scans the container's indexes twice. | `FullDiskTest.CompactsASegmentAboveTheFreeSpace*` |
| The deletion marker of an upgraded container counted as data. | It counts as an object deletion. | `SpaceReserveTest.DeletionMarker*` |
| So did its `delete_attribute`, and the copy of its attributes in the first epoch. | These puts have a marker as their region, and count as key deletions. So do those of `loss discard`. | `SpaceReserveTest.MaintenancePut*`, `check_full_servers_admit_the_migration_and_deletions` |
| Every declaration counted as an object deletion, so creating objects could use up the reserve. | A declaration with `is_creation` counts as data. | `SpaceReserveTest.OnlyADeclaration*` |

The rewind removes no copy that a promise needs: no retained epoch has that view, and if both peers were lost, the missed commit
would make all of the group's keys lost in every later epoch.

- **Rejected:** only letting a full copy use the reserve. That is at most 512 MiB, and a group of a large cluster has gigabytes.
- **Cost:** a rewound replica is copied again. A repair on a disk that is more than half full also copies damaged replicas' data
  during compactions. Servers below 4 GiB write smaller segments. A marked put takes one more byte, and a creation two.

## Still open

A segment whose live part exceeds the free space is not compacted if the file system has no holes, or if its live index exceeds half
of the free space, as with values of up to 32 bytes. Free one segment's size, or delete the other data too.
`FullDiskTest.KnownIssueSegmentAboveTheFreeSpaceNeedsHoles` shows it.

Nothing was built for it. Without holes, only a truncation frees part of a file, and the index is at its end. Moving the index first takes the space that is missing if it is large,
and needs a format in which a segment's index is in another file. Segments end at half of the reserve, so only those of release 0.4.0, or another program that takes the reserve, cause this case.
