# Deleting a container freed nothing once the manifest had outgrown its files

Status: open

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
| A commit needs the manifest before it releases anything, so deleting an object hung while the growth exceeded `RESERVE`. | Servers report a manifest that needs over a quarter of `RESERVE`. If those of two failure domains do, the log refuses new containers and named snapshots. | in `FullServerTest` |
| The first manifest file preallocated twice its need from the blocks of `RESERVE`, and left too few for the second. | Without `RESERVE`, a file is preallocated only if both fit with that much to spare. | `OneManifestFile*` |
| Hundreds of concurrent calls arrived before the next reports. | The leader [admits 32 KiB](../../design/space-admission.md) of them at a time. | `FullServerTest.Concurrent*` |

- **Rejected:** a manifest with the old record of the coordinators' state. `cluster rebuild-log` would then retain an epoch without its data.
- **Cost:** after a restart, scrubs and transfers of a full server [wait for an analysis](../replication/early-holes-damage-replicas.md).
- **Cost:** on drives without a free block, creating a container or a named snapshot can fail with `no_space`. The refusal needs log format 7 and wire version 6.
- **Still open:** the growth can exceed `RESERVE` on a single full server, or on full servers that are no witnesses. Commits continue, but without hole punching a released epoch
  frees nothing there until those containers or snapshots are deleted. `SpaceReserveTest.KnownIssueManifestAboveTheReserveFileNeedsHoles` shows it.
- **Failed attempt:** without holes, deleting the dead segment before the manifest. That freed the space in this test, but a crash before the manifest then left the replica damaged in `RestartFromTheEarlierManifest*`.
  Its index copy is gone too, so a power cut of all members would turn a stall into a reported loss.
- **Changed test:** the simulator's readers already accepted `no_space` for a new name on full disks, but only with the earlier message.
  They now accept this refusal of a name too.
