# After `rebuild-log`, a repeated export cannot restore a missing manifest

Status: fixed

Found by the model tester `backups`.

**Symptom.** If the coordinators' log and an archive's `_epochstore/manifest.json` are both lost, a repeated export fails with `already_exists`.
Nothing is changed, and an export to another directory works.

**Cause.** The export recognizes its archive by reproducing the manifest's checksum, which the task records depend on. That covers the commit's time, which the rebuild loses.

**Fix.** The [witnesses](../../design/witnesses.md) record the commit times, and the rebuild restores them.

**Rejected.** Writing a new manifest without that proof would overwrite the archive of another epoch or container whose manifest is lost.
A second copy of the commit's time would change the archive format, and would not help existing archives.

**Test.** `test_export_restores_its_manifest_after_a_log_rebuild` in `tests/system/test_released_formats.py`.
