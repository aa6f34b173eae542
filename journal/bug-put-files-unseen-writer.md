# `put-files` committed a half-written file whose writer no lease revealed

Status: open for unlocked writers that the kernel does not show. Found by the model tester `tools` for a mapping on overlayfs; the
other cases were known from [complete-copies.md](complete-copies.md).

**Cause.** A read lease was the only check for a writer that pauses. It needs the file's owner, shows nothing on NFS and SMB, and on
overlayfs misses a mapping, which refers to the upper layer's file.

**Fix.** For such files, each scan searches `/proc` for writable descriptors, shared writable mappings and write locks. On file
systems that may be remote it also asks for a write lock with `F_GETLK`, which takes none: a lock of our own could fail the model's
`H5Fopen`. NFS was tested only through its file system type on a local disk.

**What remains.** Linux tells a process nothing about an unlocked writer on another host, or about another user's process without a
lease. Refusing all such files would refuse every tree on NFS, and no minimum age bounds a pause.

**Cost.** Two walks of `/proc` and two lock queries per file, except on ext4, XFS and Btrfs with the caller's own files.

**Tests.** `test_writer_is_found_without_a_lease` in `bindings/tests/test_restart_files.py`, and
`test_paused_writer_of_another_host_is_found`, which is expected to fail without a lock.
