# After a second loss, tables that a later, intact epoch created read as lost

Status: fixed

- **Found by** the model tester `acceptance`.
- **Symptom:** a rollback ended a first loss. Epoch 4 was then lost in some groups, after epoch 5 had created 32 tables. At epoch 4,
  27 of the names gave `not_found`, yet listing any of those tables at epoch 5 gave `data_lost`. Without the first loss, none did.
  `loss discard` had the same effect as the rollback, and so had one lost value of another object in a name's catalog group.
- **Cause:** `loss accept` [ends the markers of provably absent names](unnamed-records-remain.md). Unlike a client, it distrusted the
  catalog of a group with a marker from before the last replacement, or with any new loss.
- **Fix:** it reads the replacement's epoch, from an earlier retained epoch if that record's group has the new loss, and ignores the
  markers below it. A new loss excludes a group only if it includes the catalog.
- **Cost:** at most one more request per retained epoch and member, and a listing in the groups with other losses.
- **A regression,** found by the model tester `markers` before any release: each lost epoch searched all earlier ones again, so `loss show` took
  146 s for 400 lost epochs. It now searches only those since the previous lost one; see `test_loss_survey_is_linear_in_the_lost_epochs`.
- **Tests:** `test_name_that_was_created_after_a_second_loss_is_not_lost` and `test_lost_value_in_a_catalog_group_does_not_mark_later_names`
  in `tests/system/test_lost_names.py`.
