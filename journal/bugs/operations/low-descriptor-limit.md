# At a low descriptor limit, nothing commits

Status: open

Found by the model testers of the limits and of the network. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| With a hard limit of 256, servers run out of descriptors after about 120 containers. | `SystemDisk` caches 256 open files whatever the limit. |
| A client with fewer descriptors than servers resends large records without end. | `TcpNetwork` evicts connections that have outstanding calls. |

**Test.** `test_servers_commit_with_few_descriptors` in `tests/system/test_known_issues.py` shows the first case.
