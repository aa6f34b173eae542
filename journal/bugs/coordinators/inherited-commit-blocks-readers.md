# An inherited commit blocked readers while a drive hung

Status: limit

- **Found by** the model tester `fences`, in [a fix](../log-recovery/restored-log-hides-returned-commit.md) that was not yet released.
- **Symptom:** one of three servers was down, the drive of a second hung after a decision, and the leader was killed. Opening the
  container and pinning an earlier named snapshot took 31 s. No answer was wrong.
- **Cause:** every new leader assumed that its log might be a backup. It hid no inherited commit while two failure domains were up, and a
  server is up until its drive counts as failed.
- **First fix, in 0.6.0:** a pin by name no longer waits.
- **Fix:** a restore restarts a majority of the coordinators. Each process now keeps in memory since when it has followed an intact log, and
  sends that with its Raft messages. A leader hides a commit if a majority of the processes that follow it vouch for the time since its
  decision. A coordinator that restarts takes the value from the leader once it has recovered, so it survives a rolling restart.
- **Cost:** about 12 bytes per Raft message.
- **Third fix:** `open_container` states that it accepts a lower bound of the epoch, and so no longer waits. A new process can then pin a named snapshot.
- **Limit:** queries, listings and pins of the newest epoch still wait if a majority of the coordinators restarts together, with the same two faults of the servers. The running
  nodes then have the same state as after a restore of a backup that lacks the publication, with the stopped server as the second witness.
  Hiding the commit would lower the epoch in that history, and showing it would publish a commit that one domain has recorded.
- **The wait has no bound since 0.9.0.** It used to end when the drives counted as failed, and the leader then hid the commit. In the history with the restore,
  that lowered the epoch: `BackupThatLacksAPublicationHidesNoCommitWhileADriveHasFailed`. The leader now hides the commit only if a majority of the witnesses had not recorded it.

| Rejected | Reason |
|---|---|
| hide the commit after a shorter timeout | a restored log with a slow drive would again hide a commit that had returned |
| trust the leader's own process | built; `CoordinatorThatOutlivesARestoreHidesNoCommit` then gets the earlier epoch |

- **Tests:** in `PublicationTest`, that one, `InheritedCommitDelaysNoReader`, `InheritedCommitDelaysNoPinOfANamedSnapshot` and
  `RestartOfAllCoordinatorsDoesNotDelayOpenContainer`, which also shows the limit.
