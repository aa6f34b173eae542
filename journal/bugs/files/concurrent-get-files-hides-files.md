# A concurrent `get-files` hid restored files

Status: fixed

- **Found by** the model tester `downloads`.
- **Symptom:** four tasks restored one epoch into one directory. In 16 of 30 launches, a task found files absent after its own success.
- **Cause:** an unreleased [attempt to survive SIGKILL](killed-get-files-mixes-checkpoints.md) moved all previous files away first.
- **Fix:** that attempt is reverted. One rename replaces each file, so its path always exists.
- **Cost:** SIGKILL can mix two checkpoints, as in 0.6.0.
- **Test:** `test_concurrent_download_hides_no_file` in `tests/system/test_interrupted_downloads.py`.
