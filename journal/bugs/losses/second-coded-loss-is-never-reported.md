# After one accepted loss, a coded group never reported the loss of three disks

Status: fixed

Found by the model tester of the tools. The [fix for returning disks](returning-disk-undoes-accepted-loss.md) caused it, so no release has it.

**Symptom.** A coded group had an earlier accepted loss, and three members then started on empty disks. The status never showed `data_lost`, `loss accept` found nothing to accept, and every epoch that wrote the group waited.

**Cause.** An empty replica has counted no acceptance, so it left the salvage to the members that have. With a code, those are complete and undamaged, and had no reason to start one.

**Fix.** Any member salvages from the streams with the highest count, and takes that count. Its own stream, if it is outdated, [only supplies data](../../design/salvage-suppliers.md).

**Test.** `test_three_empty_members_are_a_loss_after_an_accepted_one` in `tests/system/test_coded_losses.py`.
