# Deleting a small array left its loss markers in other groups

- **Found by** the model tester `upgrades`.
- **Symptom:** an array was declared again after a loss, deleted and created anew. Once it grew, its unwritten elements read as `data_lost`.
- **Cause:** the declaration marked every group, but a deletion reaches only the groups of the array's current chunks.
- **Fix:** the declaration marks those groups, and erases the object in the others. A shrink likewise erases it in the groups that keep
  no chunk. No marker therefore exists outside the groups that a deletion reaches.
- **Cost:** none; the number of records is the same.
- **Test:** `test_deletion_ends_the_loss_of_an_array_that_was_declared_again` in `bindings/tests/test_lost_names.py`.
