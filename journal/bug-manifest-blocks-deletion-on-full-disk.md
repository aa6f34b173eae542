# Deleting a container freed nothing once the manifest had outgrown its files

- **Found by:** the model fixer `domains`.
- **Symptom:** another program had filled the drives, and 200 containers or 60 named snapshots were then created. Deleting a container with 40 MiB freed nothing, and
  the servers logged `no_space: write MANIFEST-0` without end.
- **Cause:** each of them adds a record to the manifest, which exceeded its preallocation. A segment file is deleted only after a
  manifest without it is durable.
- **Fix:** if that write finds no space, the files of a container without replicas are deleted first. Other released files, such as those
  of a deleted snapshot, give the manifest the blocks of `RESERVE`.
- **Cost:** after a crash in between, the server logs the dropped replicas as damaged before it drops them again.
- **Limit:** if the manifest's growth exceeds `RESERVE` too, only deleting a container or a foreign file frees space.
- **Tests:** `SpaceReserveTest.ContainerDeletionFreesSpace*` and `SpaceReserveTest.ReleasedEpochGives*`.
- **Expected to fail:** `SpaceReserveTest.KnownIssueReleasedEpochFreesSpaceIfTheManifestExceedsTheReserveFile`.
