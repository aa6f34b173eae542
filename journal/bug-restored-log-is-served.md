# A restored coordinator log was served

- **Found by** the model testers `replay` and `control`.
- **Symptoms:** the committed epoch went down although a running server had the later ones; a restore lost pins and takeovers
  unnoticed; after 1,024 further decisions, a paused job's `commit()` confirmed another job's epoch.
- **Causes:** the leader needed two refusals, whatever their reason. Pins and takeovers made no revision. A forgotten opening time
  counted as a match.
- **Fix:** one refusal with the same log id stops the service, and is logged until that server accepts. The first leader after a
  restart of all coordinators waits two `suspect_timeout`s for every server. Pins, renewals and takeovers make revisions. A commit
  whose opening time is forgotten reads as unknown to a client that asks with its origin, unless
  [the log has its join](bug-old-commit-reads-as-unknown.md).
- **Cost:** one such server stops the cluster until an operator acts. 1.2 s more after a restart of all coordinators while a server is
  down. While readers pin, up to one more directive and one manifest edit per server and second.
- **Limits:** a restore that loses only the pins of the last second, or whose only witness is down, cannot be detected.
- **Changed test:** `RefusalTest.CurrentBackupIsAccepted` took its backup before a pin, so that backup was not current.
- **Tests:** `SingleRefusalTest`, `RefusalTest.BackupThatLacksOnlyAPin` and `BackupThatLacksOnlyATakeover`,
  `StaleLaunchTest.CommitWithAForgottenOriginIsNotItsOwn`.
- **Expected to fail:** `RefusalTest.KnownIssueBackupThatLacksOnlyAPinOfTheLastSecondIsRefused` and
  `RefusalTest.KnownIssueBackupIsRefusedWhileTheOnlyServerWithALaterRevisionIsDown`.
