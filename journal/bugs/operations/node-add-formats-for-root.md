# `node add --directory site` formats a local drive for root, and `node format` does not repair it

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `operator`.
- **Symptom.** The server, started as the service user, exited with "missing or not formatted", and `node format` changed nothing.
- **Cause.** `node add` formats for the owner of its own copy of the key, `node format` skipped any formatted directory, and
  `EACCES` counted as a missing file.
- **Fix.** As root, `node format` gives a formatted but unused directory of root to the owner of the installed key. A node that
  cannot enter its directory says so.
- **Cost.** None.
- **Test.** `test_added_data_directory_belongs_to_the_service_user` in `tests/system/test_operator_commands.py`.
