# After a loss that an early release accepted, a deletion leaves loss markers

Status: limit

It remained after [the fix for later acceptances](deletion-leaves-loss-markers.md).

- **Symptom:** an array is declared again after such a loss, deleted and created anew. Once it grows, its unwritten elements read as `data_lost`.
- **Cause:** a release without `has_accepted_loss` set no flag, so a deletion reaches only the groups of the array's current chunks.
- **Why it stays:** sending every deletion to all groups would end it, but would cost every container a record per group. Servers could instead report the markers that an analysis finds, so that the leader sets the flag.
  That takes a report field and a log command for the losses of those early releases alone, and was not built.
- **Expected to fail:** `ClientFaultsTest.KnownIssueDeletionEndsALossThatAnEarlierReleaseAccepted`.
