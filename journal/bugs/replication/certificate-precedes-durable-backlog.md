# A replica certified an epoch before its backlog was durable

Status: fixed

- **Found by** the model tester `chronicle`, by reading. The model fixer `storage` repeated it in simulated time.
- **Symptom:** a server finished a transfer, certified the next epoch, and lost power before its next manifest write. After its restart it
  could not serve that epoch, although the commit had counted it as a copy.
- **Cause:** an installation becomes durable later, since a restart can repeat it from the leader's digests. A `CommitBacklog` installs
  commits whose digests the leader has dropped, so the restart discarded their batches instead.
- **Consequence, by reading:** the leader drops only digests that are durable in two failure domains, so a loss needed both peers to lose their disks.
  With one peer down and the other lost, the group was unavailable.
- **Fix:** a replica reports itself complete only if `durable_through` has reached the digest floor. This also covers a replica whose
  manifest writes fail or hang for more commits than the leader lists.
- **Cost:** the first certificate after a backlog waits for one manifest write. Other certificates do not wait.
- **Test:** `CatchUpTest.CertificateAfterABacklogSurvivesAPowerLoss`.
