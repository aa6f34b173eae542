# A modified client bypasses its quota

Status: open

- **Status: fixed in part.**
- **Found by** the developers, and repeated by a model tester.
- **Symptom:** a client library that was changed to report 0 bytes committed beyond the quota, and could fill the disks of all
  containers. It needs a read-write credential.
- **Cause:** [ranks counted their own bytes](../../design/quotas.md#where-to-check).
- **Fix:** each server counts the batches with elements, values, attributes or creations as it appends them, and its seal report has
  the count. The leader sums the highest count among each group's copies, and uses that if it exceeds the ranks' reports.
  A failed write or a restart resets one server's count, so it is a lower bound and aborts no epoch that fits.
- **Rejected:** the sizes that the seal reports already had. They include tombstones, and would abort deletions above the quota.
- **Cost:** a field of wire version 6. A server decodes each batch up to its first record with data.
- **Tests:** `ClientFaultsTest.QuotaStopsAClientThatReportsNoBytes` and `SpaceReserveTest.DataBytes*`.

## Still open

- A put with `kMaintenanceRegion`, a deletion marker and a declaration without `is_creation` count as deletions, whatever they hold.
  Only a client can tell that such a put copies a stored attribute. `SpaceReserveTest.KnownIssueValueMarkedAsMaintenanceCountsAsData` shows it.
- Servers accept any amount of tombstones, and of batches of epochs that they do not know, since they are not told of joins.
  A fix needs a space grant from the leader for each open epoch. `ClientFaultsTest.KnownIssueQuotaBoundsTheTombstonesOfAbsentKeys` shows the former.
- An allowance per epoch would not bound either, since a client can repeat the epoch. A ceiling on the container's usage would stop the deletions of a container
  whose quota was lowered. Neither was built.

The remedy is `credential revoke`.
