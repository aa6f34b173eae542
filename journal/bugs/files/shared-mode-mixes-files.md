# `shared` mode stored a mixture of different files

Status: fixed

Found by the model tester of the clients. Two ranks passed their own `state.bin`, with equal sizes and times. Every checkpoint committed half of each.

**Cause.** The ranks compared only names, modes, sizes and modification times, and each block is read by one rank.

**Fix.** They also compare inode numbers and change times, and the devices of local files. If those differ, each rank of `add_files` reads all files, and the
ranks compare checksums. `put-files --shared` has no communicator for that, and refuses.

**Cost.** One more reduction per call. `put-files --shared` no longer works where hosts see different inode numbers, as with some FUSE file systems.

**Test.** `test_shared_mode_accepts_copies_only_if_they_are_equal` in `bindings/tests/test_file_checkpoints.py`. For the command,
`test_shared_option_refuses_different_files_with_equal_times` in `tests/system/test_restart_files.py`.
