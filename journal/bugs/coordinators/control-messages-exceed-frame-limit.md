# A directive or report above the frame limit locked out every server

Status: fixed

- **Found by** the model testers `control`, `guards` and `stress`.
- **Symptom.** With many containers and groups, or one epoch with many long catalog conflicts, no server could keep a session, also after a restart.
- **Cause.** The complete directive and the first report were one message each.
- **Fix.** Directives travel in pages of 1 MiB, which the server joins before it checks or applies any. Reports are divided between
  containers and seals, omit replicas without data, and truncate conflicts to a share of one page.
- **Cost.** Two fields in `Directive`. No stored format changes, so a cluster that is locked out recovers with this version.
- **Two further limits.** A container's entry exceeded a frame with some 60,000 groups on one server; with protocol version 9, its groups now continue in
  further entries. A follower closed a relayed session above 128 MiB of queued pages; like the leader, it now checks that only between directives.
  The test then showed that the leader closed the whole relay link if an acknowledgement queued behind those pages.
- **Tests.** `ControlMessageSizeTest.ManyContainersArriveInPagesAndDropNoReplica` and `LongCatalogConflictsAreTruncated`,
  `DirectivePagesTest.ContainerAboveTheFrameLimitArrivesWhole` and `RelayedDirectiveTest.QueueLimitAppliesOnlyBetweenDirectives`.
