# A refused start of 0.9.0 erased the loss counts, and a lost object reappeared

Status: fixed

- **Found by** the model tester of the upgrade, before the release.
- **Symptom:** after the finalization, 0.9.0 stopped with `version_mismatch`, but all replicas with an accepted loss then counted as damaged. A returning disk added its object to a committed epoch.
- **Cause:** a server checked the cluster version after its recovery, which rewrites the manifest without unknown fields and deletes segments that it takes for torn. A coordinator rewrote its log first too. This release did the same to its successor's files.
- **Fix:** the frames of the manifest and the log [have the cluster version](../../design/file-versions.md), which both releases check before they write.
- **Tests:** `test_finalization_raises_the_file_versions_that_release_0_9_checks`, `test_finalization_needs_every_node_and_then_excludes_the_old_release`.
