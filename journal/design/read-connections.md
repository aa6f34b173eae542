# The slowest reads beside a checkpoint

With 12 servers on limited links, the three-way read p99 had risen from 76–93 ms in 0.8.0 to 103–156 ms. On 400 machines it was 175 ms, and 220 to 312 ms with 8+2.

## Cause

The suspects were the fair sharing among containers, the write backlog, and the wait for a commit's publication. But `limited_links.py --fields 100 --epochs 2` makes only 200 reads, so
its p99 is the second slowest. A trace of 1,080 reads at 25d03332, which had been thought unaffected, showed two kinds in three runs on an idle machine:

| Reads | Count per run | Time, ms |
|---|---|---|
| over an open connection, which wait once in the server's queue | nearly all | median 30; at most 69 |
| in the first 1.5 s, which fits a new connection | 4 to 8 | 89 to 133 |

A new connection waits in that queue four times: for TCP, the greetings, TLS and the request. 0.8.0 had no TLS, and waited three times.

An agent's thread opens its read connections on demand. The listing of the catalog, which precedes the reads, needs one member of each group. That opens most connections with three copies, and few with 8+2,
whose reads also need eight times as many servers. On 400 machines, the readers made 26,000 reads and could open 38,000 connections.

## Options

| Option | Verdict |
|---|---|
| send the TLS hello with the greeting | It saves one round trip of four, but the greetings select the key. |
| prefer replicas with an open connection | A cell has only one owner. |
| share the write connections | A read would wait behind write frames. |
| **connect to all of a container's servers while a snapshot's catalog is listed** | Built, for agents. The listing waits for handshakes anyway. |

A client without an agent still connects on demand, since 20,000 of them would each hold a connection to every server. So does a process that opens at most three objects, and therefore lists nothing.

## Result

Three alternating runs with 100 fields, two epochs and 12 servers, on an idle 32-core EPYC. The commits differ in more than this change.

| Read p99, ms | Random bits | Ocean state |
|---|---|---|
| 0.8.0, three copies | 89 to 111 | 79 to 115 |
| 0a80814b, three copies | 52 to 57 | 49 to 56 |
| 0a80814b, 4+2 | 71 to 105 | 39 to 44 |
| 0a80814b, 8+2 | 73 to 151 | 50 to 66 |
