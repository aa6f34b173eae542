# A restored log hid a commit that had returned

Status: fixed

- **Found by** the model tester `witnesses`, in [a fix](new-leader-forgets-published-commit.md) that was not yet released.
- **Symptom:** the coordinators were restored from a backup taken between a decision and its publication. One of the two servers with
  that commit was down. Until the third had recorded it, new readers got the earlier epoch.
- **Cause:** a publication makes no revision, so the servers accept such a log. Its leader assumed that no client knew of the commit.
- **Fix:** every new leader makes readers wait for the publications that it inherits, as long as two
  failure domains are up. With fewer, it cannot tell a restore from a restart, as for [a pin](restored-log-is-served.md).
  A first version covered only the first leader after a restart of all coordinators; the tester killed that leader.
- **Cost:** those readers wait for one manifest write, or [until a hung drive counts as failed](../coordinators/inherited-commit-blocks-readers.md).
- **Test:** `PublicationTest.BackupThatLacksOnlyAPublicationHidesNoCommit`.
