# A failed rename in `get-files` left files of two checkpoints

A model tester's lead, which repeated with an injected `EPERM`. The command failed, but had replaced some files.

**Fix.** A file is exchanged with its predecessor (`RENAME_EXCHANGE`), which is removed only after the last rename. A failure
moves the predecessors back. A file system without that call, such as NFS, replaces files as before.

**Cost.** One more `unlink()` per file.

**Test.** `test_failed_rename_restores_the_replaced_files` in `bindings/tests/test_restart_files.py`.
