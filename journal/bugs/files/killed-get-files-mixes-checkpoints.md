# A killed `get-files` left files of two checkpoints

Status: fixed

- **Found by** the model tester `runbook`, from reading. It repeated with SIGKILL before the second rename.
- **Symptom:** some restart files were new and the others old, and a model could start from them.
- **Cause:** each file was replaced by its own rename.
- **Fix:** `get-files` [replaces no file](../../design/launch-tokens.md#existing-files). Two earlier fixes, which replaced files, were built and reverted.
- **First attempt:** one rename switched all paths, through temporary symbolic links. The model tester `archives` showed that
  its cleanup lost files that a user had moved, copied or written through a killed process's links. Its hard links exposed the files of
  private directories, and on a full disk its undo deleted previous files. It was also about four times slower for small files.
- **Second attempt:** all previous files moved to backup directories before the first new one arrived. That
  [hid files without any fault](concurrent-get-files-hides-files.md), [needed more space](repeated-get-files-lacks-space.md), and
  [still mixed checkpoints](get-files-cleanup-mixes-checkpoints.md).
- **Rejected:** exchanging the whole directory fails for a mount point, a working directory and `--shared`. A child process that
  finishes the renames dies with the job's cgroup, and otherwise races with the relaunch.
- **Why files cannot be replaced:** one system call changes at most two directory entries. A kill between two calls thus leaves a mixture, unless
  some paths are absent meanwhile (the second attempt), or all of them lead through one entry (the first attempt, or a whole directory).
- **Tests:** `test_other_contents_are_refused_before_any_change` and `test_new_directory_appears_complete` in `tests/system/test_interrupted_downloads.py`.
