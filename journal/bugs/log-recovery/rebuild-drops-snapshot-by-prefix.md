# A second `rebuild-log` dropped a snapshot whose name started with `recovered-`

Status: fixed

- **Found by** a model tester of the recovery, by reading, and reproduced in simulated time.
- **Symptom:** after a forced rebuild had [missed a release](forced-rebuild-misses-release.md), an operator named that epoch `recovered-spinup`. The next rebuild released it without a word. With another name it reports the conflict.
- **Cause:** `is_chosen_epoch` took the prefix for the mark of a rebuild.
- **Fix:** it tests the snapshot's flag. For a rebuild before cluster version 9, which sets none, it compares the whole name. That name stays taken by the rebuild's own snapshot until an operator deletes it.
- **Test:** `MissedReleaseRebuildTest.FurtherRebuildDropsNoSnapshotOfAnOperator`.
