# A commit during `loss accept` leaves a coded group unavailable

Status: fixed

Found by the model tester of the [fix for returning disks](returning-disk-undoes-accepted-loss.md), which caused it.

**Symptom.** A job committed epochs that did not write the damaged group. `loss accept` never returned, and the group's intact data stayed unreadable.

**Cause.** The salvage reads plain data from its peers at an epoch that those commits had released. A peer checked its replica at the next retained epoch, which lay after the acceptance, and refused.

**Fix.** The peer checks the acceptance at the requested epoch, and only the commits through the retained one.

**Remaining.** If a member crashes during the command and epochs commit meanwhile, the intact data stays readable. In one such run, the repeated command failed, and the status reported a further lost epoch until
the servers restarted, after which no further value was lost. The cause was not examined.

**Test.** `test_loss_is_accepted_while_empty_epochs_commit` in `tests/system/test_coded_faults.py`.
