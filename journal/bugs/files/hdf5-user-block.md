# `put-files` stored a killed writer's HDF5 file that had a user block

Status: fixed

- **Found by** a model tester, before the release of the check.
- **Cause.** The check read the superblock only at offset 0. The format also allows 512 and each higher power of two.
- **Test.** `test_hdf5_file_of_a_killed_writer_is_refused`.
