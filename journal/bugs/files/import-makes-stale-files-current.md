# An import made the files of an earlier checkpoint current

Status: fixed

- **Found by** a model tester, before the release.
- **Symptom:** after the export and import of an epoch without files, `restore_files` returned an earlier epoch's.
- **Cause:** an archive had no write epochs, so every imported object got the new epoch. That also held for arrays.
- **Fix:** the manifest lists the outdated objects, which get the write epoch 0, as in a clone.
- **Test:** `test_import_keeps_files_current_or_outdated` in `bindings/tests/test_file_checkpoints.py`.
