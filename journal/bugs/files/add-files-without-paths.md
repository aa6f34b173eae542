# A rank whose `add_files` had no paths committed half a checkpoint

Status: fixed

- **Found by** a model tester, before the release.
- **Symptom:** a rank passed the empty result of `glob()`, or caught the `TypeError` of a bad path. The epoch committed without its files.
- **Cause:** an empty list meant that the rank has no files, and Python raised before the call that aborts.
- **Fix:** an empty list is refused, and Python makes that refused call after any error of its own.
- **Test:** `test_rank_without_valid_paths_aborts_the_checkpoint` in `bindings/tests/test_file_checkpoints.py`.
