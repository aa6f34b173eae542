# `rebuild-log` counts a rolled-back server as present

Status: open.

- **Found by** reading, by the model tester `replay`. It repeated on real processes.
- **Symptom:** server 2 is down during a commit. The log is then lost, server 0 returns on an older disk, and server 1 is down.
  `rebuild-log` succeeds without `--force`, and readers get the earlier epoch. When server 1 returns, it refuses that log and keeps
  the commit. Another rebuild restores it, once the other two servers have empty data directories.
- **Cause:** two members of a group count as proof, since one of them has every commit.
- **Why it stays:** the two records equal those of a cluster that stopped before the commit, and nothing else that runs knows more.
  The only rule that catches it demands `--force` whenever any server is down. `RebuildPropertyTest.RestoresEveryCommitThatReturned`
  requires the opposite, and an operator whose server is destroyed would get the same log.
- **Test:** `RebuildTest.KnownIssueRolledBackServerDoesNotProveThatNoCommitIsMissing`.
