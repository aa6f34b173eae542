# An upgrade from 0.2.0 accepts a restored log that names a released snapshot

Status: limit

- **A limit,** stated in [the manual](../../../docs/guides/upgrading.md): the stored data allows no exact check, so the operator states the fact.
  Clients refuse such a container until `epochstore upgrade` has rewritten it. That command refuses one that retains an older epoch of 0.2.0, unless it
  gets `--assume-current-log` (`test_older_epochs_need_a_statement_about_restored_backups`). The check below remains as a guard against a wrong statement.
- **Found by** reading, and shown by the model tester `replay`.
- **Symptom:** under 0.2.0, the coordinators' directories are copied, a named snapshot is deleted, and the servers aggregate. If
  the first start of a later version uses those copies, the snapshot exists again, and lacks what later epochs overwrote.
- **Cause:** servers of 0.2.0 store neither a position of the log nor the retained set.
- **Why no check can detect it.** Let epochs 2 to 5 overwrite one array. In one history, epoch 1 wrote that array too, and its
  snapshot was deleted after the backup. In another, epoch 1 was empty, and the backup is current. The servers then hold the same
  versions. The logs' snapshots are equal too, since 0.2.0 keeps no size or digest of an installed commit. A read of epoch 1 must
  fail in the first history, and list no object in the second.
- **Checked on 0.2.0.** After either history, each of three servers had only the segments of epochs 4 and 5, with equal sizes. Their ids were
  4 and 5 in the first history. In the second they were 3 and 4, or 5 and 6 if another container had been written and deleted, so a gap proves
  nothing. The older manifest file still listed the released segment, but the next manifest write replaces that file.
- **Fix:** both histories get the error, since the second has no data to lose. Before a client reports an absent object or an empty listing in
  an epoch below `last_legacy_epoch`, it checks that the epoch has any object or container attribute, and otherwise fails with `snapshot_released`. In 0.2.0, each epoch that
  writes an object also rewrites its catalog record. So this covers a job that overwrites all its objects and attributes, once the servers have freed that epoch.
- **Cost:** an older epoch of 0.2.0 that really is empty cannot be listed, exported or rolled back to. A first version also refused one with
  only container attributes, which made stored data unavailable after a correct upgrade, as the model tester `tenancies` confirmed.
  A failed lookup in such an older epoch lists its names once, as a successful one already did.
- **Limit:** an epoch that keeps one object or container attribute still omits the overwritten ones. Its servers equal those of a correct upgrade in which later epochs
  created these objects, because a creation leaves no tombstone, and its catalog record equals that of a later write. The same error for that case would refuse
  every named snapshot after which an object was added.
- **Rejected:** ending all older snapshots at the upgrade loses confirmed data in every correct upgrade. The log's entries name the groups of a commit,
  but only until the next Raft snapshot. A manifest that is newer than the log's last entry proves nothing, since aggregation can run for any time after a commit.
- **Scope:** only all coordinators restored from a backup of 0.2.0 or earlier, before the servers have run a later version. The highest
  epoch is not affected; one that a lower `retain_count` released after the backup is.
- **Tests:** `LegacyBackupTest.EpochWhoseObjectsWereAllOverwrittenCountsAsLost` and `EpochWithOnlyAContainerAttributeIsReadable`.
  `KnownIssueEpochWithAnUnchangedObjectCountsAsLost` shows the limit.
