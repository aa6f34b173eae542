# A rollback or discard after a loss left records under names that it did not know

Status: limit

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

## After a released lost epoch

If no retained epoch showed a name absent, its unwritten parts read as lost although it was created after the loss. The later of two
concurrent epochs that created a discarded name aborted.

- **Fix:** the catalog entry states [`absent_at`](../../design/name-digest.md), and a replacement states that it has erased the lost names' records.
- **Tests:** `test_name_that_was_created_after_a_released_lost_epoch_is_not_lost` and `test_concurrent_epochs_create_a_discarded_name`.

## Limits

In each case, no surviving record distinguishes the harmless history from one that lost data. The result is an error, never a wrong value.
`test_name_that_was_looked_up_before_a_released_lost_epoch_is_not_lost` shows the first, and is expected to fail.

| Case | The other history | Result and remedy |
|---|---|---|
| The creator looked the name up before the lost epoch committed, and no retained epoch shows the name absent. | The lost epoch created it too, and wrote to it; see `test_overlapping_creation_does_not_hide_the_loss_of_an_earlier_one`. | Its unwritten parts read as lost. Delete it once more. |
| The same, if a release before 0.9.0 created the name, or the container is from 0.2.0. | The name existed at the lost epoch, or shares its id with one that did. | The same. |
| A deleted name is created again, and 0.4.0 accepted the loss. Known only from reading. | The marker stands for data of the new object. | The same. |
| Two concurrent epochs create a name that has a loss marker, or that a release before 0.9.0 discarded. | Each must erase the remains, which also erases the other's writes. | The later one aborts with a conflict. Repeat it. |
