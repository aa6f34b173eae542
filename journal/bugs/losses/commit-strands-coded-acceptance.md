# A commit during `loss accept` leaves a coded group unavailable

Status: fixed

Found by the model tester of the [fix for returning disks](returning-disk-undoes-accepted-loss.md), which caused it.

**Symptom.** A job committed epochs that did not write the damaged group. `loss accept` never returned, and the group's intact data stayed unreadable.

**Cause.** The salvage reads plain data from its peers at an epoch that those commits had released. A peer checked its replica at the next retained epoch, which lay after the acceptance, and refused.

**Fix.** The peer checks the acceptance at the requested epoch, and only the commits through the retained one.

**An interruption.** If a member crashed during the command and epochs committed meanwhile, the repeated command once failed. Since [an outdated member salvages too](second-coded-loss-is-never-reported.md), it passed in three of three runs.

**Remaining.** A commit that releases an affected epoch moves the loss to the next retained one. The status can then name both for a while, and a running command ends with `conflict` or `snapshot_released`. Its repetition succeeds.

**Test.** `test_loss_is_accepted_while_empty_epochs_commit` in `tests/system/test_coded_faults.py`.
