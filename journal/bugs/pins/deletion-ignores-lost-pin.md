# A container could be deleted while an absent coordinator had the only copy of its pin

Status: fixed

- **Found by** a model that reviewed the [salvaged pins](../../design/salvaged-pins.md).
- **Symptom:** a reader pinned an epoch while the servers were down. After a majority restart with an old disk, the deletion of its container succeeded, and the reader lost its snapshot.
- **Cause:** the hold kept the epochs for such pins, but the deletion checked only the pins in the log.
- **Fix:** while a container has held epochs and a coordinator is awaited, its deletion needs `force`, and the refusal says that this gives up such pins.
  Without that override, a full cluster could free no container until the coordinator is replaced.
- **Test:** `LostEntriesTest.LostPinPreventsTheDeletionOfItsContainer`.
