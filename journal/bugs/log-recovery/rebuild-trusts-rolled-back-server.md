# `rebuild-log` counts a rolled-back server as present

Status: fixed

- **Found by** reading, by the model tester `replay`. It repeated on real processes.
- **Symptom:** server 2 is down during a commit. The log is then lost, server 0 returns on an older disk, and server 1 is down.
  `rebuild-log` succeeds without `--force`, and readers get the earlier epoch. When server 1 returns, it refuses that log and keeps
  the commit. Another rebuild restores it, once the other two servers have empty data directories.
- **Cause:** two members of a group count as proof, since one of them has every commit.
- **Fix:** the two records equal those of a cluster that stopped before the commit, so only the absent server can tell. Any server that
  does not answer is now an undecided item, and the command changes nothing without `--force`. A destroyed server can be started on an
  empty directory instead.
- **Rejected:** trusting a server that has run since its last registration. It may have registered with a log that was restored with it.
- **Cost:** a rebuild with one server down needs `--force`, also when nothing is missing.
- **Changed tests:** `RebuildPropertyTest.RestoresEveryCommitThatReturned`, and in `RebuildTest`,
  `ServersWithALaterCommitRefuseALogRebuiltWithoutThem` and `AdmitsAServerWhoseLaterRevisionsOnlyAddedPins` required an empty list with one
  server down, which is the bug. They now require exactly the item for that server.
- **Test:** `RebuildTest.RolledBackServerDoesNotProveThatNoCommitIsMissing`.
