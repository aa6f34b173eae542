# A killed `get-files` left files of two checkpoints

- **Found by** the model tester `runbook`, from reading. It repeated with SIGKILL before the second rename.
- **Symptom:** some restart files were new and the others old, and a model could start from them.
- **Cause:** each file was replaced by its own rename.
- **Fix:** all previous files first move to backup directories beside them, so a kill leaves a subset of one checkpoint. No cleanup deletes
  a previous file whose path is absent. A [failed rename](bug-get-files-fails-between-renames.md) is now undone on NFS too.
- **Reverted:** commit 6ad357b switched all paths with one rename, through temporary symbolic links. The model tester `archives` showed that
  its cleanup lost files that a user had moved, copied or written through a killed process's links. Its hard links exposed the files of
  private directories, and on a full disk its undo deleted previous files. It was also about four times slower for small files.
- **Rejected:** exchanging the whole directory fails for a mount point, a working directory and `--shared`.
- **Open:** files can be absent after a kill. The processes of one launch are independent, so one that fails or never starts leaves its
  files old. No rename is synced.
- **Cost:** one more rename per replaced file, and one temporary directory beside them.
- **Tests:** `bindings/tests/test_interrupted_downloads.py`. `test_killed_download_leaves_a_complete_checkpoint` is expected to fail.
