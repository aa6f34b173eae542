# The staged files of a killed launch left no space for any relaunch

Status: fixed

Found by the model tester of the clients. On a tmpfs for 1.5 checkpoints, every relaunch failed in `restore_files` with `No space left on device`.

**Cause.** Only the next `add_files` in move mode deleted them, after the model had written a new set.

**Fix.** A takeover deletes the staged files of the epochs that it has decided, in and above the working directory, and its `restore_files` does so for its own
directory. A launch cannot know of any other directory, which the guide says.

The first fix deleted the staged files of a live job of another cluster, whose container had the same number, as a model tester showed. The directory's name now includes the cluster.
Directories that a killed launch of 0.9.0 has left must therefore be deleted by hand.

**Tests.** `test_restart_removes_the_moved_files_of_a_killed_launch` and `test_launch_keeps_the_moved_files_of_another_cluster` in `bindings/tests/test_file_leftovers.py`.
