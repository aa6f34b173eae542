# A directive or report above the frame limit locked out every server

Status: fixed

- **Found by** the model testers `control`, `guards` and `stress`.
- **Symptom.** With many containers and groups, or one epoch with many long catalog conflicts, no server could keep a session, also after a restart.
- **Cause.** The complete directive and the first report were one message each.
- **Fix.** Directives travel in pages of 1 MiB, which the server joins before it checks or applies any. Reports are divided between
  containers and seals, omit replicas without data, and truncate conflicts to a share of one page.
- **Cost.** Two fields in `Directive`. No stored format changes, so a cluster that is locked out recovers with this version.
- **Remaining limits.** One container's entry is not divided. A follower that relays a session closes it above 128 MiB of queued pages.
- **Tests.** `ControlMessageSizeTest.ManyContainersArriveInPagesAndDropNoReplica` and `LongCatalogConflictsAreTruncated`.
