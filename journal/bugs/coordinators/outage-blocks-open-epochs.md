# Open epochs and pinned snapshots block while the coordinators are down

Status: open

Found by the model testers of the clients and of the control plane. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| `add_files` waits one `unreachable_timeout` per directory. | It asks the leader for one claim after another. |
| On more than 12 servers, `require_array` fails if the coordinators stop within a second after a commit. | The lookup reads at the newest commit, which only the witnesses have heard of. |
| So do the reads of a takeover's snapshot. | The takeover pins a commit whose publication reaches only the witnesses. |

**Test.** `test_add_files_waits_for_absent_coordinators_at_most_once` in `tests/system/test_known_issues.py` shows the first case.
