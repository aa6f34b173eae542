# An upgrade from 0.2.0 accepts a restored log that names a released snapshot

- **Status: open.** The stored data allows no fix.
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
- **Rejected:** refusing a retained epoch of which no version is left refuses the second history, and misses every epoch that was
  overwritten only in part. Ending all older snapshots at the upgrade would lose confirmed data in every correct upgrade.
- **Scope:** only all coordinators restored from a backup of 0.2.0 or earlier, before the servers have run a later version. The highest
  epoch is not affected; one that a lower `retain_count` released after the backup is.
- **Test:** `RefusalTest.KnownIssueServersWithoutARecordRefuseABackupWithAReleasedSnapshot`.
