# A failed drive had no alert once its replicas were rebuilt

Status: fixed

- **Found by** the model tester of the tools.
- **Symptom:** `EpochStoreProblem` resolved at the end of the rebuild, and nothing followed it, so failed drives accumulated unreported.
- **Cause:** `EpochStoreServersAwaitRepair` required a server that does not answer, and one with a failed drive does.
- **Fix:** the exporter serves `node_disk_failed`, which that rule includes.
- **Test:** a case in `tests/cli/alerts_test.yml`.
