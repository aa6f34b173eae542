# A repeated export confirmed a copied archive whose manifest and log were not on the disk

Status: fixed

Found by the model tester `upgrades`: after `cp -r`, an `export` into the copy and a power loss, `zarr.json` existed and `import` failed.

**Cause.** Since [the export syncs single files](export-confirms-unsynced-archive.md), nothing synced a manifest that it found.
An unwritten block has no file whose version could show the copy, so its record stayed only in the copied log.

**Fix.** Every process syncs the manifest. The version of a task without files derives from that of the manifest, so a copy
records it again. Rewriting the earlier logs was rejected, since other processes may be appending to them.

**Cost.** One `fsync()` per process, and 24 bytes of log per unwritten block.

**Test.** `test_export_into_a_copied_archive_needs_none_of_its_unsynced_files` in `tests/system/test_archive_durability.py`.
