# A queued epoch committed on the reports of failed drives, and blocked readers

Status: fixed

- **Found by** the model tester `sources`.
- **Symptom:** a finished epoch waited behind an open one, and two of three drives failed. After the earlier epoch aborted,
  `acquire_snapshot` timed out.
- **Cause:** the certifier decided on seal reports from before the failures, and only for an empty epoch checked that two failure
  domains were up. The commit could not be recorded, and readers waited for its publication.
- **Fix:** every decision needs unsuspected servers in two domains, and that wait ends at `epoch_timeout`. A failure that is not yet
  detected can still delay a publication, so [readers no longer wait for one](../log-recovery/new-leader-forgets-published-commit.md).
- **Cost:** a commit waits while all but one domain are suspected, also wrongly.
- **Tests:** in `PublicationTest`, `QueuedEpochIsNotDecidedOnTheReportsOfFailedDrives` and
  `EpochThatServersCannotRecordEndsAtEpochTimeout`.
