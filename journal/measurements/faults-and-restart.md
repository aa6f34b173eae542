# Where the time goes under faults, and in the restart

This continues [where-the-time-goes.md](where-the-time-goes.md), with its shape and method, but with 20 racks of 20 machines and a `rebuild_delay_ms` of 30,000.
The limit is the bytes over the links: 12.5 s for a checkpoint with 8+2, and 10 s for a restart.

## Starting point: 0.9.0

One run of commit f3474d04 with 8+2 and 5 s between epochs. No read was wrong, and only the power cut of all machines aborted an epoch. "Waiting" includes machines that had finished or were off.

| Epoch | Time, s | Commit, s | Servers finished: 50%, 90%, last, s | Until the 90%: link; CPU; waiting | Why the last ones were last |
|---|---|---|---|---|---|
| no fault | 16.4 to 18.0 | 0.3 to 0.6 | 14.0, 14.8, 16.6 | 83%; 2%; 15% | 3 to 16 slow machines, which writers skipped |
| the leader loses power | 19.8 | 1.8 | 14.3, 19.3, 19.7 | 65%; 1%; 34% | not examined |
| a rack fails silently | 24.2 | 5.0 | 14.4, 20.8, 23.8 | 60%; 1%; 39% | probably slow machines that could no longer be skipped |
| its rebuild starts | 47.4 | 29.7 | 42.4, 46.7, 46.9 | 34%; 3%; 63% | writers counted learners, and skipped members that the commit needed |
| the rebuild ends | 31.7 | 9.7 | 16.2, 26.5, 31.3 | 45%; 1%; 54% | 20 groups were still moving |
| no fault, 380 servers | 16.2 to 18.0 | 0.3 to 0.4 | 14.4, 15.2, 16.7 | 80%; 1%; 19% | slow machines |
| all nodes lose power for 9 s | 64.3 | 6.1 | 61.3, 63.6, 64.1 | 38%; 7%; 55% | the abort came after 23 s, and two servers then caught up at 2 to 4 MB/s |
| a rack is cut off for 20 s | 39.8 | 9.8 | 38.2, 39.4, 39.6 | 33%; 2%; 65% | one server at 100% CPU, and then the repair of 19 groups |
| restart | 35.5 | | 28.7, 30.7, 35.1 | 22%; 17%; 61% | a few servers at 75 to 100% CPU, whose cells nobody decoded |

Reads took 40 ms at the median, and 530 ms at the 99th percentile; without faults, 261 to 426 ms. In the restart each server used 5.6 s of CPU, and all read 319 GB in 13.7 million requests to send 100 GB.

## Questions for separate machines

One machine has neither the unequal processors nor the tunnels' cost per packet, which caused these tails.

1. On 100 servers, the smallest size that has several slow machines and 20 racks: what remains of a rack's cost after the [stated choice of skipped members](../design/skipped-members.md), and where does a server's core go in a coded restart?
2. At full size: do the changes to background traffic and reads meet their targets, and are three copies and the healthy checkpoint no slower than in 0.9.0 on the same machines?
3. Does a checkpoint on 3,200 servers still abort?
