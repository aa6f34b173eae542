# A restored coordinator log was served

Status: fixed

- **Found by** the model testers `replay` and `control`.
- **Symptoms:** the committed epoch went down although a running server had the later ones; a restore lost pins and takeovers
  unnoticed; after 1,024 further decisions, a paused job's `commit()` confirmed another job's epoch.
- **Causes:** the leader needed two refusals, whatever their reason. Pins and takeovers made no revision. A forgotten opening time
  counted as a match.
- **Fix:** one refusal with the same log id stops the service, and is logged until that server accepts. The first leader after a
  restart of all coordinators waits two `suspect_timeout`s for every server. Pins, renewals and takeovers make revisions. A commit
  whose opening time is forgotten reads as unknown to a client that asks with its origin, unless
  [the log has its join](old-commit-reads-as-unknown.md).
- **Cost:** one such server stops the cluster until an operator acts. 1.2 s more after a restart of all coordinators while a server is
  down. While readers pin, up to one more directive and one manifest edit per server and second.
- **Second fix:** a restore that lost only the last second's pins went unnoticed, and a power loss could take the only record of a new
  name or container. Those calls now return once servers of two failure domains have synced their revision. Each costs one more round
  trip and a manifest write on three servers, which concurrent calls share. On an overloaded machine, the medians of 300 pins were
  6.0, 7.5 and 7.3 ms, against 3.1, 2.2 and 2.2 ms in alternating runs of 0.5.0.
- **Third fix:** a name could be confirmed with one witness, or none if the servers took longer than `suspect_timeout`. A restore then lost the
  snapshot's data. Its creation now always waits for two domains. Cost: it times out while fewer can record it, although the name may exist.
- **Fourth fix:** two servers confirmed a change, while half of all replicas accepted a log. Of 12 healthy servers, three had recorded a takeover when the power failed,
  and the other nine accepted a backup without it. Both quorums now come from [one set of witnesses](../../design/witnesses.md), and intersect. Pins keep their fallback, and a hold of
  the retained epochs makes a lost one harmless.
- **Limit:** a pin that no witness could record leaves no trace. A build that always waited for two domains refused every
  new reader while one domain was up, which breaks a promise within the fault model for a fault outside it.
- **Changed test:** `RefusalTest.CurrentBackupIsAccepted` took its backup before a pin, so that backup was not current. Two cases of `PublicationTest` required that a name
  is confirmed while two of three drives fail. They only needed a manifest write, and now create and delete a container instead.
- **Tests:** `SingleRefusalTest`; `PinRefusalTest`, with and without a restart of the servers; `RefusalTest.BackupThatLacksOnlyAPin` and
  `BackupThatLacksOnlyATakeover`; the two `RefusalTest.Name*` tests; `RebuildTest.ContainerAndNameAreRecordedWhenTheirCallsReturn`;
  `StaleLaunchTest.CommitWithAForgottenOriginIsNotItsOwn`.
- **Tests of the fourth fix:** `tests/log_loss/witness_test.cc`, `RefusalTest.BackupHoldsItsEpochsWhileTheOnlyServerWithALaterPinIsDown`, and the simulator's last phase.
