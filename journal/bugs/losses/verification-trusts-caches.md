# `verify` and the scrubber missed damage

Status: fixed

- **Found by:** the model testers `control` and `storage`.
- **Symptom:** both reported health with corrupt segment directories or deleted files, and the scrubber skipped replicas.
- **Cause:** `verify` read cached indexes, both read through cached descriptors, and the scrubber's position was a counter modulo
  the replica count.
- **Fix:** both drop blocks and descriptors first, and check the manifests. A sync fails if its file has lost its name. The
  position is a replica id in the manifest.
- **Cost:** two `stat` calls per sync, one manifest update per scrubbed replica, and `verify` rereads the directories for each
  group.
- **Tests:** `ReadServiceTest.VerifyReadsTheIndexFromTheDisk`, the scrubber tests of `DiskDamageTest`,
  `SystemDiskTest.SyncAndReopenedReadDetectAFileThatAnotherProgramRemoved`.
