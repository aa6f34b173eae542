# A salvage ignored the only intact copy on a disk from before an accepted loss

Status: fixed

Found by the model tester of the [fix for returning disks](returning-disk-undoes-accepted-loss.md), which caused it.

**Symptom.** A loss of epoch 2 is accepted, and one member returns on its original disk. Both other members have a corrupt piece of one value of epoch 1. The status was `data_lost`, although a read of epoch 1 got the value from
the returned disk. A second `loss accept` overwrote that disk. Release 0.9.0 repairs the value.

**Cause.** The salvage dropped every stream with a lower count of accepted losses, also for the epochs before them.

**Fix.** Such a stream [supplies the records](../../design/salvage-suppliers.md) that the current members index but cannot read. It decides nothing else, so it undoes no acceptance.

**Limit.** It fills no key range of which the current members have all lost the index and its copy.

**Tests.** `OverlappingDamageTest.OutdatedDiskSuppliesOnlyTheUnreadableRecords`, `RandomDamageWithAnOutdatedDiskGivesNoWrongAnswer`, and `test_salvage_uses_a_disk_from_before_an_accepted_loss`.
