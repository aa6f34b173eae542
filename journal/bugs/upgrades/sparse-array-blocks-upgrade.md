# One large sparse array made a container of 0.2.0 unreadable

Status: fixed

- **Found by** a model tester, before the feature's release.
- **Symptom:** `epochstore upgrade` refused an array of 2^50 elements, one of them written, and clients refuse the container until it has succeeded.
  Below the limit, its time followed the shape.
- **Cause:** it read every block of the shape.
- **Fix:** servers list an array's stored chunks, and the copy and its verification visit only their blocks.
- **Limit:** an array that lost a whole key range, or shares its id, has lost elements in every block. It is still refused above 2^28 blocks.
- **Sibling:** the replacement ended the pins that a client had taken on the unfinished copy. It is now refused (`ReplaceOriginalTest.RefusesAPinnedCopy`).
- **Test:** `LegacyBackupTest.UpgradeVisitsOnlyStoredBlocks`.
