# After a second loss, tables that a later, intact epoch created read as lost

- **Status:** open. No fix was tried.
- **Found by** the model tester `acceptance`.
- **Symptom.** A rollback ended a first loss. Epoch 4 was then lost in some groups, after epoch 5 had created 32 tables. At epoch 4,
  27 of the names gave `not_found`, yet listing any of those tables at epoch 5 gave `data_lost`. Without the first loss, none did.
- **Cause,** from reading the code. `LossSurvey::read_pages()` requests every exact listing with `min_lost_name_epoch = 1`, so the
  catalog's marker of the first loss removes its group from `complete_groups`. Clients ignore markers below the replacing epoch.
  `loss discard` should have the same effect as the rollback. `read_exact_listing()` also skips a group with any loss, even of one unrelated value.
- **Possible fix.** Derive `min_lost_name_epoch` from the replacing epoch that the listed epoch shows, as `src/client/read/lost_names.cc` does.
- **Test.** `test_name_that_was_created_after_a_second_loss_is_not_lost` in `bindings/tests/test_lost_names.py`, which is expected to fail.
