# A compressed year

`tests/system/run_year.py` at commit f668f57b: 16 servers in eight racks, five coordinators, and one container each with three copies and 4+2. A step commits 64 KiB to both.
Two readers verify the newest epoch and one that the age rules keep. It ran once, for 43 minutes, on a 32-core VM with a load average of 50 to 120.

None of the 35,040 steps was missed, retried or wrong, and 106,162 snapshots were verified.

| Event, with steps 10 s apart | Steps | Longest, s |
|---|---|---|
| a rack with a coordinator is lost, rebuilt and replaced | 2 | 1.65 |
| a rack's maintenance | 3 | 0.09 |
| 25% growth | 5 | 0.12 |
| an upgrade by rack, and its finalization | 21 | 0.31 |

| Part of the run | First 10%, with 16 servers | 55 to 70% | Last 15% |
|---|---|---|---|
| peak memory of all nodes, MB | 519 | 625 | 619 |
| of the client, MB | 60 | 67 | 68 |
| peak disk use, MB | 181 | 189 | 190 |
| step: median; p99, ms | 71; 152 | 58; 192 | 55; 93 |

The upgrade restarts every node, so only the last two columns show whether a node leaks. The job has one rank, and its data is so small that each rebuild takes a second.
