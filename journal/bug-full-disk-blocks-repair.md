# Repair, catch-up and deletion waited for space that only they could free

- **Found by:** the model testers `storage` and `tools`.
- **Symptom:** on a nearly full disk, a repair or catch-up failed with `no_space` for good, or a deletion freed nothing.

| Cause | Fix | Test |
|---|---|---|
| Aggregation skipped every segment of a damaged replica, so the old copies of repaired groups stayed until the last repair. | If the container does not fit twice, it rewrites the readable ones, and keeps all versions of the damaged replica. A transfer without space lowers the space limit to 1.02, and a repair may use the catch-up's share of the reserve. | `FullDiskTest.Repair*` |
| A lagging replica preserved the view at `installed_through`, with all objects deleted since. | After a transfer without space, it rewinds to the last retained epoch that it holds, if peers in two failure domains have installed a later commit and their copy then fits. | `ObsoleteViewTest` |
| A segment could be larger than the reserve, and compaction copies only whole segments. | A segment ends at half of the reserve. | `FullDiskTest.FreesADeletedObject*` |
| The deletion marker of an upgraded container counted as data. | It counts as an object deletion. | `SpaceReserveTest.DeletionMarker*` |

The rewind removes no copy that a promise needs: no retained epoch has that view, and if both peers were lost, the missed commit
would make all of the group's keys lost in every later epoch.

- **Rejected:** only letting a full copy use the reserve. That is at most 512 MiB, and a group of a large cluster has gigabytes.
- **Cost:** a rewound replica is copied again. A repair on a disk that is more than half full also copies damaged replicas' data
  during compactions. Servers below 4 GiB write smaller segments.
- **Remaining:**
  - Segments that were written before this fix, or before another program took the disk's space, can still exceed the reserve.
  - A replica does not rewind if a segment has versions on both sides of the retained epoch. Deleting that snapshot ends this.
  - In an upgraded container, `delete_attribute` and the first epoch's copy of the attributes still count as data, since a server
    cannot tell them from values.
