# After a killed `restore_files`, a job on other hosts committed no checkpoint

Status: fixed

Found by the model tester of the clients. The temporary files stayed, and every `add_files` of that directory refused them.

**Cause.** Every process that restored the same epoch on another host counted as a running rank, since nothing named its launch.

**Fix.** A checkpointer's restart puts its container and owner generation into the lock file's name. A later generation removes those files, since it has fenced
their launch. A restore from any other snapshot has no such proof, and keeps the old rule.

**Test.** `test_restart_removes_the_temporary_files_of_another_host` in `bindings/tests/test_file_leftovers.py`.
