# Servers deleted a certified segment that they could not open at their start

Status: fixed

- **Found by** the model tester `repairs`, in the unreleased [start despite failed syncs](bad-sector-prevents-start.md).
- **Symptom:** the segments of a confirmed commit belonged to root. The servers started as the service user, and deleted them after `chown`.
- **Cause:** the failed sync no longer ended the start. The scan treated each failed read as a bad sector, found no batch, and released the file.
- **Fix:** a start fails if a file cannot be opened. After a failed sync, a read error of a pending segment also fails it.
- **Cost:** a disk with both a failing sync and a bad sector in a pending segment prevents the start, as in 0.5.0.
- **Tests:** `SystemDiskTest.RefusesAFileWithoutReadPermissionAlthoughSyncsAreDeferred` and
  `DiskDamageTest.StartFailsIfAPendingSegmentCanBeNeitherSyncedNorRead`.
