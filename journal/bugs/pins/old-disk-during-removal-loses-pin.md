# An old disk during a removal of coordinators can lose a pin

Status: open

- **Found by** a model that reviewed the [roster](../../design/roster-in-the-log.md#limit).
- **Symptom:** five coordinators are reduced to three. Right after the command's check, a partition leaves the two removed ones with one remaining one, and they confirm a pin
  while the servers are down. If the remaining one gets an old disk before the removal ends, the pin is lost.
- **Cause:** the smaller roster takes effect without a log entry, so an entry can be on only one of its members.
- **Tried on paper:** awaiting the removed coordinators' pins would hold epochs after every removal, for hosts that are already off. Only an entry that both rosters commit closes the gap,
  and `coordinator replace` shares the mechanism and must work without a leader.
- **Test:** `RosterTest.KnownIssuePinSurvivesAnOldDiskDuringARemoval`.
