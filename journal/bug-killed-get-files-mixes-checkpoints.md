# A killed `get-files` left files of two checkpoints

- **Found by** the model tester `runbook`, from reading. It repeated with SIGKILL before the second rename.
- **Symptom:** some restart files were new and the others old, and a model could start from them.
- **Cause:** each file was replaced by its own rename.
- **Fix:** each path first becomes a symbolic link that leads to its previous file through one selector link. One rename of the selector
  switches all paths, and the new files then replace the links. The next `get-files` replaces a killed one's links by the selected
  files, and `put-files` refuses such links. A [failed rename](bug-get-files-fails-between-renames.md) is now undone on NFS too.
- **Rejected:** exchanging the whole directory fails for a mount point, a working directory and `--shared`. Moving all previous files
  away first leaves a part of one checkpoint; that is only the fallback where links cannot be created.
- **Limit:** the processes of one launch are independent, so one that fails or never starts leaves its files old. No rename is synced.
- **Cost:** three links and one more rename per file. On ext4 of a loaded machine, 5,000 files of 1 kB took 1.6 to 3.6 s instead of
  0.3 to 1.6 s (six runs each).
- **Tests:** `bindings/tests/test_interrupted_downloads.py`.
