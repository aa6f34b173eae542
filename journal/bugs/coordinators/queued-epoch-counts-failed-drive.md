# A queued epoch counted a copy on a failed drive

Status: fixed

- **Found by** the model tester `ledger`.
- **Symptom:** a drive failed, or its server was paused, while a finished epoch waited behind another. The commit still counted that copy.
  With deferred replication it then had one real copy, and the loss of one more server made it unreadable.
- **Cause:** the leader kept a seal report until the server's session ended.
- **Fix:** the replicas of a suspected server are no copies, whatever it has reported. Their digests still count toward the sum, and
  the other members get repair orders.
- **Unchanged:** installations on a suspected server still count toward the newest epoch with three copies. An older epoch has no
  more copies on working drives than that one.
- **Cost:** a server that is wrongly suspected at the decision lowers `min_copy_count`, and two of one group delay the commit.
- **Tests:** in `PublicationTest`, `QueuedEpochCountsNoCopyOnAFailedDrive` and `QueuedDeferredEpochGetsTwoCopiesOnWorkingDrives`.
