# Another host's `--data-directory` is resolved through this host's symbolic links

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `operator`.
- **Symptom.** `node add` and `coordinator replace` stored the target of a link on the operator's host, which the node's host need
  not have.
- **Cause.** They canonicalized the path's parent. Saving also made any path below the config's directory relative.
- **Fix.** An absolute path from these commands or in the config is saved as it is. `cluster init` still writes a path below
  its `--directory` as a relative one, so that the directory can be moved.
- **Cost.** None.
- **Test.** `test_data_directory_of_another_host_ignores_local_symbolic_links` in `tests/system/test_operator_commands.py`.
