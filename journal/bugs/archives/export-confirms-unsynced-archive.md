# `export` confirmed an archive that was not on the disk, or was another cluster's

Status: fixed

Found by the model tester `tools`.

| Symptom | Cause | Fix |
|---|---|---|
| After a power loss behind a FUSE mount, `zarr.json` existed and all chunks were empty. | Durability rested on `syncfs()`, which Linux does not pass to FUSE, and which reports no error before 5.8. | `fsync()` of each file, and of each directory up to the file system's root, before the task's record. |
| An export that was resumed after a failed sync of its log could not be imported. | The records were read from the page cache, which Linux had marked as clean. | A marker follows each successful sync of the log. Tasks without one are written and recorded again. |
| A repeated repair published a chunk that had never reached the disk. | The chunk was verified through the page cache. | Only the process that wrote and synced a file records its version. An intact file of another version is rewritten in place, and verification first evicts the cache. |
| An export over the archive of a reformatted cluster wrote nothing, and succeeded. | `cluster_id`, container id and epoch number all repeat. | The manifest has the commit's time. If that cannot decide, the plan and every task are compared with the snapshot. |
| An export of 0.3.0 that was resumed showed missing values as data. | Its blocks have another placeholder. | The same comparison exports those blocks again. |

`syncfs()` also made an export wait for all other writers of its file system, the suspected cause of stalls of up to 115 s in
the launch checker. That call is gone; the stalls were not reproduced.

**Rejected.** Evicting the cache alone: a chunk of zeros still matches after a failed writeback. Deleting a file whose sync failed:
a stale process could then damage a complete archive. Copying all records into the last process's log: 720 MB for 60 TB.

**Cost.** One `fsync()` per file and directory, which slows exports of many small arrays. The first repeated export of a copied
archive rewrites it. Repeating the export of an archive of 0.4.0 or earlier also reads the snapshot, all of it in the last
process. The format version stays 1, since earlier releases skip the new field and record.

**Tests.** `tests/system/test_archive_durability.py`.
The tester's script for the log finds its fault by a bisection that takes a non-empty log for too much free space. Records now
also follow a failed data file, so the script was rerun with the error's path as that criterion, and passed.
