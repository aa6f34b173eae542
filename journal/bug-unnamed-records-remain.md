# A rollback or discard after a loss left records under names that it did not know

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
  `bindings/tests/test_lost_names.py`, and `StoredObjectsTest`.

## Still open

| Symptom | Remedy | Expected failure |
|---|---|---|
| Before any replacement, such a deleted name reads as lost when it is created again. | Delete it before declaring it. | the first test, without a replacement |
| After a replacement, the later of two concurrent epochs that create one name can abort with a conflict. | Repeat the epoch. | `test_concurrent_epochs_create_a_discarded_name` |

Erasing every new name would end the first, but extend the second to all names, since that tombstone would also erase what the
other epoch wrote. Both need an epoch limit on object tombstones, which reads, aggregation and salvage must all interpret; that was not built.
