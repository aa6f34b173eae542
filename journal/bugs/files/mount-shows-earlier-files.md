# The mount showed an earlier checkpoint's files

Status: fixed

Found by the model tester of the leads. Epoch 2 added no files, and `mnt/2/files` held those of epoch 1 without a warning.

**Cause.** Only `get-files` and `restore_files` compared the files' epoch with the snapshot's.

**Fix.** The mount uses the check of `get-files`. It omits such files with a warning, unless it gets `--allow-earlier-epoch` too.

**Test.** `test_files_of_an_earlier_checkpoint_are_not_restored_as_the_newest` in `bindings/tests/test_file_checkpoints.py`.
