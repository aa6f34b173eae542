# One read, rebuild, deletion or commit blocks an event loop for seconds

Status: open

Found by the model testers of the codes, the storage and the limits. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| During a coded rebuild of chunks with thousands of records, commits take up to 61 s. | `EntryConverter` overlays all versions of a chunk for each record, and runs all conversions of a part at once. |
| Deleting an array that 7,000 segments hold blocks every server for 6 s. | `run_compaction` adds the holes of all segments in one step, and searches each replica's list for each. |
| With 4,200 retained epochs on 400 servers, a small commit takes 136 ms of the leader's CPU time. | `SpaceMonitor::update_plan` passes over all retained epochs for each server, and each report lists them all. |

The [read of a strided coded record](strided-coded-read-blocks-servers.md) is fixed.
