# The first version of the roster and of the salvaged pins had six gaps

Status: fixed

- **Found by** the model tester of the coordinators' fixes, before any release.

| Symptom | Cause | Fix |
|---|---|---|
| After a resize from 1 to 3, the first coordinator led alone on an old disk, and could overwrite the others' log. | It postponed the addition in its config, and a sole coordinator needs no recovery. | A sole coordinator postpones nothing. |
| Before the upgrade's finalization, an addition, an old disk and a partition gave two leaders. | The addition relies on the roster's revision, which that log lacks. | Every resize needs protocol version 9. For the command of 0.9.0, added voters wait for all earlier ones until then. |
| A crash right after `coordinator resize 3` left no leader. | The command returned before the removal had finished. | It waits until the new leader serves. |
| A removal ended the hold for two stopped coordinators with the only copies of a pin. | Removed coordinators are not awaited. | The command refuses while epochs are held and one of those is down. |
| A renewal by a leader that the witnesses had not yet accepted was lost. | It makes no revision, so the pin kept its earlier one. | The pin gets the leader's next revision. |
| A lease whose first acquisition had failed was never acquired. | The renewal of an unknown pin succeeded during the hold. | It fails: with `snapshot_released` for a lease, which is then acquired, and otherwise with `unavailable`. |

- **Tests:** `RosterTest.FormerSoleCoordinatorDoesNotLeadAloneOnItsOldDisk`; `LostEntriesTest.LostRenewalOfAnUnconfirmedLeaderStillExtendsItsPin` and
  `PinThatNoWitnessRecordedReturnsWithTheAbsentCoordinator`; `test_removal_waits_for_the_pins_of_absent_coordinators_and_for_a_leader`. The refusal before the finalization has no test
  in the repository, since that takes the programs of 0.9.0.
