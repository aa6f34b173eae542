# Replacing a file gave its group's access to another group

Status: fixed

Found by the model tester of the guards. `get -o` replaced a project's file of mode 0640 by one of the caller's primary group.

**Cause.** It kept the mode, but neither the group nor the access control list. So did `export_netcdf`, and a rewritten `cluster.toml` always got mode 0644.

**Fix.** All three call `copy_access_rights`. If the group or the list cannot be kept, other users get only the access that both the group and the rest had.

**Test.** The three last tests in `tests/system/test_access_rights.py`.
