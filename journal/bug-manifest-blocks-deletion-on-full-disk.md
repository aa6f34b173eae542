# Deleting a container freed nothing once the manifest had outgrown its files

- **Found by:** the model fixer `domains`.
- **Symptom:** another program had filled the drives, and 200 containers or 60 named snapshots were then created. Deleting a container with 40 MiB freed nothing, and
  the servers logged `no_space: write MANIFEST-0` without end.
- **Cause:** each of them adds a record to the manifest, which exceeded its preallocation. A segment file is deleted only after a
  manifest without it is durable.
- **Fix:** if that write finds no space, the files of a container without replicas are deleted first. Other released files, such as those
  of a deleted snapshot, give the manifest the blocks of `RESERVE`.
- **Cost:** after a crash in between, the server logs the dropped replicas as damaged before it drops them again.
- **Tests:** `SpaceReserveTest.ContainerDeletionFreesSpace*` and `SpaceReserveTest.ReleasedEpochGives*`.

| Remainder | Fix | Tests in `SpaceReserveTest` |
|---|---|---|
| If the growth exceeded `RESERVE` too, a released epoch freed nothing. | The payloads of its dead segments are punched before the manifest is written. Their indexes stay, so a restart finds the same versions dead. Segments that an unrecorded compaction, transfer or installation needs are spared. | `ReleasedEpochFreesSpace*`, `RestartFromTheEarlierManifest*`, `InputOfAnUnrecordedCompaction*` |
| An empty epoch hung, since its seal writes the manifest. The model fixer `storage` showed that on full tmpfs drives with 20 new containers. | That write gets the blocks of `RESERVE`. | `EmptyEpochGives*` |

- **Rejected:** a manifest with the old record of the coordinators' state. `cluster rebuild-log` would then retain an epoch without its data.
- **Cost:** after a restart, scrubs and transfers of a full server [wait for an analysis](bug-early-holes-damage-replicas.md).
- **Limit, by reading:** holes need the file system's support. A commit needs the manifest before it releases anything, so while the
  growth exceeds `RESERVE`, delete a snapshot or container, or lower `retain_count`, before deleting objects.
