# An old disk during a removal of coordinators can lose a pin

Status: fixed

- **Found by** a model that reviewed the [roster](../../design/roster-in-the-log.md#limit).
- **Symptom:** five coordinators are reduced to three. Right after the command's check, a partition leaves the two removed ones with one remaining one, and they confirm a pin
  while the servers are down. If the remaining one gets an old disk before the removal ends, the pin is lost.
- **Cause:** the smaller roster takes effect without a log entry, so an entry can be on only one of its members.
- **Fix:** without a record quorum, a pin or a renewal also needs a majority of the coordinators that a removal would leave. See [the design](../../design/results-without-witnesses.md#pins-and-removals).
- **Cost:** with five coordinators, pins time out while a record quorum and two of the first three coordinators are missing.
- **Tests:** `RemovalTest`.
