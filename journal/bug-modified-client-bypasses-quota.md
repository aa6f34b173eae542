# A modified client bypasses its quota

- **Status: open.**
- **Found by** the developers, and repeated by a model tester.
- **Symptom:** a client library that is changed to report 0 bytes commits beyond the quota, and can fill the disks of all
  containers. It needs a read-write credential.
- **Cause:** [ranks count their own bytes](quotas.md#where-to-check).
- **Designs considered,** none of them built:
  - The sizes in the seal reports include tombstones, so they would abort the deletions that must commit above the quota.
  - A count of data records on arrival misses repaired batches and those from before a restart, and counts a batch twice after a
    failed write, which would abort a correct epoch. An exact count has to be in the segments' batch tables.
  - Any count of data records trusts the client's `kMaintenanceRegion`, with which a put of any value counts as a deletion.
  - Even that leaves the disks unprotected. Servers accept any amount of tombstones, declarations and batches of epochs that they
    do not know, since they are not told of joins. A fix needs a space grant from the leader for each open epoch.
- **Remedy:** `credential revoke`.
- **Test:** `ClientFaultsTest.KnownIssueQuotaStopsAClientThatReportsNoBytes`.
