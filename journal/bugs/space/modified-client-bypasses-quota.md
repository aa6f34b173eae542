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

## Data that is disguised as deletions

Tombstones, puts with `kMaintenanceRegion` and declarations without `is_creation` count as 0, and any amount of them committed.

- **Fix:** the leader also sums all batches of the epoch, from the sizes that the seal reports already had. That sum plus the used bytes may reach 16 times the quota, and 32 KiB per group.
  For a container above its quota, its size replaces the quota. The limit is fixed until the quota or the leader changes, so repeated epochs do not raise it.
- **Why 16:** the tombstone of a short key, in a batch of its own, takes about ten times the stored key. That is an estimate from the formats.
- **Cost:** an epoch that deletes far more keys than the quota could hold aborts, and must be divided.
- **Tests:** `ClientFaultsTest.QuotaBounds*` and `ContainerFarAboveALoweredQuotaDeletesAllItsKeys`.

| Option | Verdict |
|---|---|
| an allowance per epoch | A client can repeat the epoch. |
| a ceiling from the quota alone | It stops the deletions of a container whose quota was lowered. |
| count maintenance puts as data | `loss discard` would abort at the quota, and declarations or long keys would carry the data instead. |

## Still open

- Within that limit, disguised data commits, and each change of the leader raises the limit. `SpaceReserveTest.KnownIssueValueMarkedAsMaintenanceCountsAsData` shows that a server does not count it.
- Servers accept any amount of batches for an epoch that is never finished, or was never opened, since they are not told of joins. A limit per server would have to allow 1,024 open epochs in one group, and so would bound nothing.
  A fix needs a space grant from the leader for each open epoch, and was not built. `ClientFaultsTest.KnownIssueQuotaBoundsTheTombstonesOfAnUnfinishedEpoch` shows it.

The remedy is `credential revoke`.
