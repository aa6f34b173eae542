# Deleting a small array left its loss markers in other groups

Status: fixed

- **Found by** the model tester `upgrades`.
- **Symptom:** an array was declared again after a loss, deleted and created anew. Once it grew, its unwritten elements read as `data_lost`.
- **Cause:** the declaration marked every group, but a deletion reaches only the groups of the array's current chunks.
- **Fix:** `loss accept` flags the container, and each join returns the flag. Deletions, clears and shrinks then go to every group.
- **Failed attempt:** marking only the groups of the declared chunks. The model tester `recovery` showed that lost elements then read
  as fill values once the array grew; see `test_lost_elements_stay_lost_when_the_array_grows_again`.
- **Limit:** a loss that a release without the flag accepted [sets none](earlier-acceptance-leaves-loss-markers.md). `rebuild-log` restores the flag, which `RebuiltFieldsTest` checks.
- **Cost:** after a loss, each of those calls sends a record to every group.
- **Test:** `test_deletion_ends_the_loss_of_an_array_that_was_declared_again` in `tests/system/test_lost_names.py`.
