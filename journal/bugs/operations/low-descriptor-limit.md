# At a low descriptor limit, nothing committed

Status: fixed

Found by the model testers of the limits and of the network.

| Symptom | Cause | Fix |
|---|---|---|
| With a hard limit of 256, servers ran out of descriptors after about 120 containers. | `SystemDisk` cached 256 open files, and ran 112 requests, whatever the limit. | Both follow the limit. A node refuses to start below 64. |
| A client with fewer descriptors than servers resent large records without end. | `TcpNetwork` evicted connections that had outstanding calls. | A new connection [waits for an idle one](../../design/descriptor-limit.md), on a server too. |

**Tests.** `TcpNetworkTest.ConnectionWaitsWhileAllOthersAreBusy` and `ListenerEvictsTheNewestBusyConnectionAfterADelay`, and the
descriptor tests of `tests/system/test_resource_limits.py`.
