# A replaced coordinator runs again once its host has the newest config

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `operator`.
- **Symptom.** With `listen_address` 0.0.0.0 and its successor's config, the old coordinator kept running, unreported.
- **Cause.** A coordinator took its generation from the config alone.
- **Fix.** It exits if its data directory holds an earlier generation and its address is not one of this host. Either alone is
  legitimate: a successor may reuse the directory, or run behind address translation. Not changed: from reading, a moved server
  also starts on its old host from a copy of its data directory.
- **Cost.** A successor behind address translation needs an empty data directory.
- **Test.** `test_replaced_coordinator_exits_with_the_newest_config` in `tests/system/test_operator_commands.py`.
