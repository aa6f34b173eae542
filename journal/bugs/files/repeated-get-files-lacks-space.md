# Repeating a killed `get-files` needed space for three checkpoints

Status: fixed

- **Found by** the model tester `downloads`.
- **Symptom:** on a drive for 2.3 checkpoints, every repetition failed with `no_space`, and files stayed absent.
- **Cause:** an unreleased [attempt to survive SIGKILL](killed-get-files-mixes-checkpoints.md) kept backups until a later success.
- **Fix:** that attempt is reverted. A download first removes the data that killed ones left under temporary names.
- **Cost:** SIGKILL can mix two checkpoints, as in 0.6.0.
- **Test:** `test_repeated_download_first_frees_the_space_of_a_killed_one` in `tests/system/test_interrupted_downloads.py`.
