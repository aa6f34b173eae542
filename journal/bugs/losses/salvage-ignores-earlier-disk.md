# A salvage ignores the only intact copy on a disk from before an accepted loss

Status: open

Found by the model tester of the [fix for returning disks](returning-disk-undoes-accepted-loss.md), which caused it.

**Symptom.** A loss of epoch 2 is accepted, and one member returns on its original disk. Both other members have a corrupt piece of one value of epoch 1. The status is `data_lost`, although a read of epoch 1 gets the value from
the returned disk. A second `loss accept` overwrites that disk. Release 0.9.0 repairs the value.

**Cause.** `Salvager::select_current_streams` drops every stream with a lower count of accepted losses, also for the epochs before them.

**Why the fix stays.** The earlier bug needed only the returning disk, and gave wrong answers silently. This one needs two further corruptions of one value, and is reported. A fix would use such a stream for the records that the
current members index but cannot read, like [that of withheld records](salvage-withholds-indexed-record.md). It has not been tried.

**Test.** `test_salvage_uses_a_disk_from_before_an_accepted_loss` in `tests/system/test_known_issues.py`.
