# `put-files` committed a half-written file whose writer no lease revealed

Status: limit

Since 0.9.0, a file that no lease proves closed [needs `--assume-closed`](../../design/launch-tokens.md#unfinished-files), which replaced the rule for stopped processes below. Found by the model tester `tools` for a mapping on overlayfs; the
other cases were known from [complete-copies.md](../../design/complete-copies.md).

**Cause.** A read lease was the only check for a writer that pauses. It needs the file's owner, shows nothing on NFS and SMB, and on
overlayfs misses a mapping, which refers to the upper layer's file.

**Fix.** For such files, each scan searches `/proc` for writable descriptors, shared writable mappings and write locks. On file
systems that may be remote it also asks for a write lock with `F_GETLK`, which takes none: a lock of our own could fail the model's
`H5Fopen`. NFS was tested only through its file system type on a local disk.

HDF5, and so NetCDF-4, sets a flag in the superblock until the file is closed, in superblock versions 0, 2 and 3 and also with
its locks turned off. The scans read it wherever no lease excludes a writer. Parallel HDF5 was not tested.

`/proc` hides the descriptors of another user's process, but shows its state and start time. The scans therefore refuse a file
whose owner has a process that a signal has stopped, and that started before the file's last change. That can also be an
unrelated, suspended editor. The same rule for running processes would refuse a service account that uploads the closed files of a running model.

**What remains.** For other formats, Linux tells a process nothing about an unlocked writer on another host, or about another user's running or sleeping process without a
lease. Refusing all such files would refuse every tree on NFS, and no minimum age bounds a pause. Refusing a file whose owner has
an older process that the caller cannot inspect would refuse the input files of every colleague who is logged in.

A second review confirmed that no fix exists on the reader's side. NFSv3 has no open state, so even the server cannot tell a
paused writer's file from a complete one with the same bytes and times. A check would have to refuse both or neither.

For another user's sleeping process on this host, an unprivileged probe got equal answers with the file open and closed. `F_SETLEASE`
and that process's `fd`, `fdinfo`, `maps` and `io` in `/proc` gave `EACCES`, `F_GETLEASE` gave `F_UNLCK`, and an exclusive `flock` succeeded.

**Cost.** Two walks of `/proc` and two lock queries per file, except on ext4, XFS and Btrfs with the caller's own files.
There, a complete HDF5 file of a killed writer is refused until `h5clear -s`.

**Tests.** `test_writer_is_found_without_a_lease` in `tests/system/test_restart_files.py`,
`test_unlocked_hdf5_writer_of_another_host_is_found`, `test_file_of_another_user_needs_assume_closed`, and
`test_file_of_a_paused_writer_on_another_host_is_refused`.
