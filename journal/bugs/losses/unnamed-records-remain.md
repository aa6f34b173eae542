# A rollback or discard after a loss left records under names that it did not know

Status: open

Known from a review, and repeated on the real programs by the model fixer `storage`.

- **Symptoms:** a name that was deleted before a loss read as `data_lost` when it was created again, even after a rollback or
  `loss discard`. The data of names that only a lost epoch had created was never freed.
- **Cause:** the replacement sent tombstones for the names of the retained epochs. The first kind of name can have expired since
  `loss accept` marked it, and no epoch lists the second.
- **Fix:** the servers list the object ids that have records, and the replacement erases those that belong to no current name. No other
  epoch can commit in between, since a rollback or import takes the container over, and a discard has a `base_epoch`.
- **Cost:** `ListRequest` has a new field. After a loss, each replacement reads one index entry per object and group, instead of the
  object list of every retained epoch.
- **Tests:** `test_name_that_was_deleted_before_a_loss_is_created_empty` and `test_replacement_frees_the_data_of_lost_names` in
  `tests/system/test_lost_names.py`, and `StoredObjectsTest`.

## Before a replacement

The deleted name still read as lost until a replacement. A salvage marks every id that its group may have records of, and cannot see
the catalog entries, which are in other groups.

| Option | Verdict |
|---|---|
| erase every new name | that tombstone also erases what a concurrent epoch wrote, so all concurrent creations would conflict |
| an epoch limit on object tombstones | a salvage moves chunk updates to the next retained epoch, which can be above the limit; not built |
| `loss accept` omits the absent names | it does not know a name whose deletion is in the lost epoch, and earlier acceptances would stay wrong |
| **the creating rank looks for a marker, and only then erases the name** | built |

- **Cost:** in a container with an accepted loss, each process asks all groups once per epoch that creates names, and the groups with a
  loss once or twice per name.
- **Tests:** the first test above without a replacement, and `test_overlapping_epochs_create_names_after_a_loss`.

## Before `loss accept`

A name that was declared between the lost epoch and `loss accept` had no marker to erase yet, and so read as lost, even if it was new.

- **Fix:** `loss accept` lists the catalog at exactly the first retained epoch of each lost key range, in the groups without any loss. The salvage
  adds a tombstone after the marker of each object that is absent there. Containers from 0.2.0 are excluded, since two names can share an id.
- **Cost:** one more listing per such epoch, and a field in `AcceptLossRequest`.
- **Test:** `test_name_that_was_created_before_the_acceptance_is_not_lost`.

## Beside an overlapping deletion

The model tester `damage` suspected this, and the model fixer `salvage` repeated it. One epoch deleted a lost name, while a later, overlapping one
declared it. That rank had found the name lost, so its marker made the new object's unwritten parts read as lost.

- **Fix:** the seal aborts an epoch with such a marker if the name is no longer lost. Its repetition creates an empty object.
- **Test:** `test_declaration_does_not_undo_an_overlapping_deletion`.

## Still open

| Symptom | Remedy | Expected failure |
|---|---|---|
| The later of two concurrent epochs that create such a name aborts with a conflict. | Repeat the epoch. | `test_concurrent_epochs_create_a_discarded_name` |
| The unwritten parts of a name read as lost if it was created after the lost epoch, and no retained epoch between the two is left at `loss accept`. No record then shows that the lost epoch did not write them. The same holds for any name created before `loss accept` in a container from 0.2.0. | Delete it once more. | `test_name_that_was_created_after_a_released_lost_epoch_is_not_lost` |
| A deleted name reads as lost when it is created again, if 0.4.0 accepted the loss. Known only from reading. | The same. | none |
