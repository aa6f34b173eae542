# Each task listed all names of a container from 0.2.0

Status: fixed

- **Found by** the model tester `upgrades`, in the unreleased [check of colliding names](constructed-names-share-an-id.md).
- **Symptom:** with 60,000 objects, 100 reads of a pickled array took 19 s instead of 1 s.
- **Cause:** the index of names belonged to one snapshot, and each unpickled reader borrows its own.
- **Fix:** a client's snapshots of one epoch share the index (`LegacyIdCache`).
- **Cost:** a client keeps the names of up to four epochs of each such container.
- **Limit:** each new epoch is still listed, by every thread that opens an object before the first listing has finished.
- **Test:** `check_snapshots_of_one_epoch_list_the_names_once` in `tests/system/test_upgrade.py`.
