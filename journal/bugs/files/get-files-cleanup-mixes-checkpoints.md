# `put-files` stored the mixture that a killed `get-files` had left

Status: fixed

- **Found by** the model tester `downloads`.
- **Symptom:** after a killed `get-files`, one of another container succeeded in the same directory. `put-files` then committed 9 new and
  2,991 previous files.
- **Cause:** every download cleaned up after the killed one, which removed the names that `put-files` refuses. An unreleased cleanup also
  moved previous files back beside the new ones.
- **Fix:** that cleanup is reverted. A marker file, named after the container, exists during the renames. It stays after a kill or an
  incomplete undo, until a download of that container succeeds.
- **Open:** the directory [still holds the mixture](killed-get-files-mixes-checkpoints.md). Another rank, or an epoch with other file
  names, also removes the marker. A marker per set of paths would instead refuse every later checkpoint of a job whose names change.
- **Cost:** one empty file. A user who restores the paths from another container after a kill must delete it.
- **Test:** `test_killed_download_cannot_be_stored_until_it_is_repeated` in `tests/system/test_interrupted_downloads.py`.
