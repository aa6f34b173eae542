# A failed rename in `get-files` left files of two checkpoints

Status: fixed

A model tester's lead, which repeated with an injected `EPERM`. The command failed, but had replaced some files.

**Fix.** A file is exchanged with its predecessor (`RENAME_EXCHANGE`), which is removed only after the last rename. A failure
moves the predecessors back. On a file system without that call, such as NFS, the predecessor first gets a hard link beside it, under a
temporary name. If that is refused too, as for another user's read-only file, the file is replaced without an undo.

**Cost.** Two more `unlink()` calls per file. Without the exchange, also a `stat()` and a `link()`.

**Tests.** `test_failed_rename_restores_the_replaced_files` in `tests/system/test_restart_files.py`, and
`test_failed_rename_is_undone_without_an_exchange` in `tests/system/test_interrupted_downloads.py`.
