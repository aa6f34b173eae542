# A partition during a removal or a replacement of coordinators left two leaders

Status: fixed

- **Found by** the model tester of the leads.
- **Symptom:** coordinators 2 to 4 were cut off during `coordinator resize 3`. Coordinators 0 and 1 resumed as a bare majority and committed. The old leader still had three
  of five, returned an old epoch, granted a pin that vanished, and confirmed a deletion after which 12 intact servers refused to start. Replacing a cut-off majority did the same.
- **Cause:** the argument for a resize assumed a complete recovery of the new set, and a majority restart skips that. The replacement inferred from the servers that the absent
  coordinators did not lead. Witnesses fence commits, but no query, pin or deletion.
- **Siblings:** an old disk that forgot a replacement gave the replaced host a majority. Replacing a cut-off coordinator during a removal also finished the removal without it.
- **Fix:** the [log records the roster](../../design/roster-in-the-log.md), and replacing a possible majority needs `--lost-hosts-are-off`.
- **Tests:** `RosterTest.PartitionDuringARemovalLeavesOneLeader` and `OldDiskGivesAReplacedCoordinatorNoMajority`; the two tests of that option in `tests/cli/test_coordinators.py`;
  `spec/roster.pml`; the simulator's roster phase.
