# Checkpoints that fit abort with `no_space`, and a policy that cannot fit is granted

Status: open

Found by the model testers of the control plane, the storage and the operations. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| A retention policy that cannot fit is granted while all servers restart. | The forecast skips servers that are down, so the request has no limit. |
| 40 concurrent jobs abort at 62% of the drives. | `SpaceAccount` takes the preallocated blocks of open segments for another program's. |
| `node add` fills the new servers with the small containers. | A moved group counts with its layout's mean size, and both small containers and moves prefer the lowest groups. |
| A server that catches up on a deletion keeps the dead data for minutes to hours. | `analyze_changes` records the views as analyzed although the replica lagged. |

**Test.** `test_retention_that_cannot_fit_is_refused_during_a_restart` in `tests/system/test_known_issues.py` shows the first case.
