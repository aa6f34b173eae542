# A lost rack counts as a failure domain, and removals wait without end

Status: open

Found by the model tester of the operations. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| A code is accepted although too few racks are alive. Its groups stay degraded, and block the rack's removal. | `check_new_layout` and `GroupPlacer` count lost servers. |
| `node remove` never ends if two live racks would remain, and the status is healthy. | `set_server_entries` counts them too, and no problem reports a move without a target. |
| `node remove` waits after `node undrain`, and retires the server at its next drain. | `is_unneeded` does not check the server's state. |

**Test.** `test_code_needs_enough_live_failure_domains` in `tests/system/test_known_issues.py` shows the first case.
