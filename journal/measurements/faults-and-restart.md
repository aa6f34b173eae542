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
4. On 100 servers: does the restart with a silent rack collapse there too, and does it stop doing so if fragment requests wait for the unanswered call to their member?
5. Do the promises hold on 1,000 servers under faults? One machine starves them of CPU, and has no real packet delay. 100 machines with ten servers each are the smallest set that has a core per ten servers.

## 100 servers

A quarter of the shape: 5,000 processes on 24 hosts, and 25 GB. Each row is one run, on a new set of machines unless it says otherwise.

| Build | Rack fails; is rebuilt; another is cut off, s | Their longest commit, s | Restart with 100 fields; with 5, s |
|---|---|---|---|
| fe1ff957, after the stated skipping | 17.0; 29.5, 32.0; 68.4 | 17.6 | 24.2; 28.4 |
| the [background traffic's shares](../design/background-traffic.md) alone, before 30ef54b7 | 18.6; 22.0, 22.9, 26.9; 24.8 | 2.0 | |
| 511472d3, the first [balancing](../design/restart-balancing.md), on the same machines | | | **38.5**; 16.3 |
| early offloading, before 266b517d | | | 19.1; 14.2 |

A server's profile in the restart was flat: allocation took 11% of its CPU time, copies 6% and page faults 5%. **This size misled us twice.** Early offloading was its best restart, and took 51.8 s at full size.
The commits of at most 2 s did not carry over either, since 400 machines always include a few that are far slower.

## Full size

All of these ran on one set of machines within an hour, one run each. The machines became worse during it: at first one server was short of CPU, and later three at a time received only 3 to 12 MB/s at over 95% CPU.
Client hosts were starved too, at times. Runs that are further apart are therefore less comparable. No run with 400 servers had a wrong byte or an abort.

| 8+2 unless stated, s | 0.9.0 | 266b517d | Final: b9de0101 | Target | Limit |
|---|---|---|---|---|---|
| checkpoint without a fault | 15.8 to 17.4; once 27.2 | 15.6 to 16.6 | 16.7 to 19.2; once 22.5 | no slower | 12.5 |
| a rack fails silently | 40.1 | 18.5 | **34.8** | 22 | 12.5 |
| it is rebuilt | 54.2, 33.3 | 32.5, 37.1 | **30.7, 79.4** | 22 | 12.5 |
| a rack is cut off for 20 s | | 21.7 | **37.8** | 22 | 12.5 |
| the commits of those epochs | 19.9, 35.2, 15.6 | 0.9, 10.5, 2.4, 5.2 | **11.6**, 1.2, 0.6, **18.6** | 2 | |
| restart, 100 fields | 33.0 | 51.8 | **28.0**, 28.0 | 14 | 10 |
| restart, 5 fields | | 19.1 | **19.5** | 14 | 10 |
| restart with a silent rack | 150.7 | | **161.7** | 20 | |
| read p99 without a fault, ms | 234 | 212 | **294** | 200 | |
| three copies: checkpoint; restart | 34.9; 14.2 | 35.0; 14.3 (963bd3ba) | | no slower | 30; 10 |

**Every target for faults, restarts and reads is missed.** The healthy checkpoint is undecided: the two runs that were closest in time gave 15.6 to 16.6 s against 15.8 to 16.5 s for 0.9.0, and the final code ran on worse machines.
Three copies did not run under a rack's fault.

### The final code, phase by phase

| Phase | Time; commit, s | Servers finished: 50%, 90%, last, s | Until the 90%: link; CPU; waiting | Why the last ones were last |
|---|---|---|---|---|
| no fault | 16.7 to 17.6; 0.4 to 0.8 | 14.1, 15.8, 16.6 (medians) | 76%; 4%; 20% | slow machines |
| the leader loses power | 19.8; 1.2 | 14.8, 17.0, 19.6 | 65%; 4%; 31% | not examined |
| a rack fails silently | 34.8; 11.6 | 25.3, 30.6, 34.7 | 38%; 4%; 58% | 19 groups lacked the rack and a skipped server. Two starved servers repaired theirs at 11 to 18 MB/s. |
| its rebuild starts | 30.7; 1.2 | 30.1, 30.4, 30.7 | 40%; 8%; 52% | not examined |
| the rebuild goes on | 79.4; 0.6 | 42.7, 54.2, 79.4 | 16%; 4%; 80% | Five client hosts at about 80% CPU. One sent 5 MB/s at first, against 80, and was alone from 45 s on. We attribute that to its machine, without proof. |
| all nodes lose power for 10 s | 53.2; 2.2 | 52.0, 52.8, 53.2 | 22%; 5%; 73% | the outage. It began at the epoch's start, so this run says little about acknowledged data. |
| a rack is cut off for 20 s | 37.8; 18.6 | 29.9, 37.0, 37.8 | 33%; 3%; 64% | 78 groups were below k+1 slots, and starved servers repaired them at 14 to 24 MB/s |
| no fault, 380 servers | 18.2 to 19.2; 0.7 to 1.2 | 15.3, 17.7, 18.3 (medians) | 69%; 3%; 28% | slow machines |
| restart, 100 fields | 28.0 | 21.8, 23.6, 27.8 | 31%; 17%; 52% | servers at 96% CPU, although others decoded half of their bytes |
| restart, 5 fields | 19.5 | 15.5, 16.1, 19.4 | 54%; 7%; 39% | not examined |

Disks never limited. With 100 fields, a server used 6.0 s of CPU, and read 2.2 bytes per byte in 94 requests per MB. 0.9.0 had 5.8 s, 2.8 and 118. With 5 fields it was 3.0 s, 1.8 and 20.

### What stands in the way

1. **A rack that fails within an epoch makes the skipped servers necessary.** Each must then fetch k bytes per byte that it lacks, on the machine that was too slow for the writes. At 12 MB/s, 20 MB of skipped batches take 13 s.
   Writers no longer hold those batches. Decoding them on a fast member would divide the slow server's work by k, and was not built.
2. **With a rack down, the slowest machine needs its whole share:** 330 MB at 3 to 12 MB/s. The [options](../design/background-traffic.md#a-slow-server-still-sets-the-time) all need a new layout or format.
3. **Decoding small records costs messages, not bytes.** [With a rack down](../bugs/client/degraded-restart-sends-tiny-messages.md), the servers handled 91 million, against 10 million without a fault.
   The same cost limits what a healthy restart can move away from its slow servers.
4. **A server's cost per item is flat,** and [the item count bounds it](../design/restart-server-cost.md).
5. **Nothing was tried for the read p99.** It followed the machines: 188 ms on 100 good ones, and 212 to 294 ms here.

When the old leader restarted, the new one lost its leadership and regained it within 0.3 s. The leader also logged "does not catch up between epochs" for servers that were cut off. Neither was examined.

## 3,200 servers

The final code ran with eight servers on each machine's core, 8+2 and 20 s between epochs. Its two checkpoints took 58.5 and 59.6 s, their commits 2.9 and 2.0 s, and the read p99 was 2.0 s.
There was no abort, election or wrong byte. The [earlier run](where-the-time-goes.md#3200-servers-again) took 72 s and then aborted. Two epochs do not exclude a rare abort.

## 1,000 servers under faults

Commit c8cf6f2c ran on 100 one-core machines with ten servers each. Two jobs of `epochstore-workload` with 20,000 ranks each, one with three copies and one with 8+2, ran for 330 s beside 24 readers.
The eight faults were power cuts of a machine, of two coordinators in turn and of all 1,000 servers; a pause; a rack's partition with its rebuild; a coordinator's one-way partition; and 35 s in which the servers' packets
were delayed by 20 to 40 ms, reordered, duplicated and lost.

| Container | Commits | Aborts | Reads | Violations of `check_history.py` |
|---|---|---|---|---|
| three copies | 24 | 2 | 3,302 | 0 |
| 8+2 | 23 | 1 | 2,911 | 0 |

The histories lack the faults' times, so the checker did not explain the aborts. Every commit had two copies in some group. One machine had a load average of 60, and its servers missed the status's 2 s.
The cluster was healthy within 95 s of the job's end. An earlier run with 5,000 ranks passed its audits, but its histories were discarded by mistake before they were checked.
