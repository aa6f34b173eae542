# Closing one client left its process without a share of the host budget

Status: fixed

- **Found by** a model tester's review of the fix of [readers-shrink-host-budget.md](readers-shrink-host-budget.md).
- **Symptom:** the budget reserved no room for a process that was still connected, until it opened an epoch.
- **Cause:** the share of the first client, or of the last writer, ended with that client.
- **Fix:** it passes to another client of the process.
- **Cost:** none.
- **Test:** `test_process_keeps_its_share_after_its_first_client_closes` in `bindings/tests/test_budget_refusals.py`.
