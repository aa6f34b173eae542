# Without coordinators, a Python exit waited 10 s per snapshot

Status: fixed

- **Found by** the model tester `connectors`.
- **Symptom:** a process with 10 snapshots took 110 s to exit.
- **Cause:** each snapshot and each open epoch had its own cleanup timeout, one after the other.
- **Fix:** once a cleanup has timed out during the exit, the others for that cluster wait only for the library's poll interval of 50 ms.
- **Cost:** if the cluster returns meanwhile, the remaining pins and epochs can end as those of a killed process do.
- **Test:** `test_exit_waits_only_once_for_an_unreachable_cluster` in `bindings/tests/test_process.py`.
