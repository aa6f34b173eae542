# Where the time of the main job goes

## Questions for separate machines

With three copies, the tails of checkpoints and restarts appeared only on 400 separate machines. On one machine, 8+2 is 2.13 times as fast on 12 servers.

1. Does that gain hold on 400 machines, where a rank's fragments are smaller, and each batch waits for the slowest of ten servers?
2. What do a rack's power loss at the peak and its return cost?
3. What changes with eight servers per machine, which is the real count of 3,200?

## Shape and method

400 storage machines in ten racks have one core and 200 Mbit/s each. 95 client machines with four cores run 20,000 processes and 300 readers, and five more run the coordinators.
An epoch has 100 GB of random bits in 100 fields, and is encrypted. These are the target's counts, with links and bytes scaled down a thousandfold: no larger machines were available.
All are virtual machines on shared AMD EPYC hosts, and their traffic passes through tunnels that take half of a server machine's CPU time.

`scripts/benchmark/sample_host.py` samples every machine four times a second, and `tabulate_time.py` computes the rows. A machine has *finished* when it has moved 99% of its bytes.
An interval belongs to the link, the CPU or the disk if that is at least 85% busy, in that order. Stolen time counts as CPU.

The **limit** is the payload over the storage links' nominal 10 GB/s: 125 GB for 8+2, 300 GB for three copies, and 100 GB for a restart. With a rack down, nine tenths of the bytes
take nine tenths of the links. Headers add 6% to 8+2 at this record size, and nothing to three copies.

## Commit fc6dd5de

One run per block of rows. No run had a wrong byte, an abort, or with 400 servers an election.

| Phase | Time; limit, s | Servers finished: 50%, 90%, last, s | Until the 90%: link; CPU; disk; waiting | Why the last ones were last |
|---|---|---|---|---|
| 8+2, epoch 1 | 20.5; 12.5 | 14.7, 15.3, 20.0 | 75%; 2%; 0; 24%, for the clients, whose CPU was saturated for 3 s | a few slow machines, and the repair of what writers had skipped |
| 8+2, epoch 2 | 19.6; 12.5 | 13.3, 13.8, 19.0 | 92%; 1%; 0; 6% | slower machines: 84 to 91% CPU against 43%, with the same bytes and the same 1.7 to 2 s for the server itself |
| 8+2, epoch 3 | 25.6; 12.5 | 13.4, 14.1, 25.4 | 90%; 1%; 0; 9% | slower machines until 20.5 s, and then a repair of 5 s in the commit |
| 8+2, restart | 25.6; 10 | 22.6, 23.0, 25.3 | 12%; **67%**; 0; 21% | slower machines |
| three copies, epoch 1 | 42.3; 30 | 31.2, 32.5, 42.1 | 87%; 2%; 0; 10% | slower machines, with 41 to 78% of the bytes |
| three copies, epoch 2 | 44.3; 30 | 30.5, 31.5, 44.1 | 92%; 2%; 0; 5% | the same, and a commit that waited 3.9 s for their repair |
| three copies, restart | 14.8; 10 | 11.1, 11.2, 11.7 | 83%; 4%; 0; 13% | one slow *client* machine; the others had finished at 11.9 s |
| 8+2, before the fault | 21.3; 12.5 | 14.1, 15.4, 20.7 | 77%; 2%; 0; 20% | slower machines |
| a rack loses power in the tail | 33.2; 12.5 | 14.2, 17.3, 32.7 | 75%; 2%; 0; 23% | probably slow machines that could no longer be skipped, and the repair of what had been; the fault missed the peak |
| the rack is down | 23.3; 12.5 | clients: 14.1, 14.2, 14.4 | | slower machines |
| the rack has returned | 60.3; 12.5 | clients: 19.3, 19.8, 22.7 | 25%; 3%; 0; 72%, for repairs | a commit of 27 s: writers had skipped slow servers in groups whose returning member was incomplete |
| the next epoch | 35.5; 12.5 | clients: 19.4, 20.0, 20.5 | 42%; 2%; 0; 55% | the same, with a commit of 8 s; the catch-up took 115 s in all |

Client machines were never the limit after the first 3 s: they used a third of their CPU, and waited for the servers' links over 90% of the time. In the first two blocks, 90% of them
had sent everything within 0.3 s of the median server. Plain TCP needed 16.9 s for the 125 GB, so it suffers from the slow machines too. The machines of the run with 0.8.0, which took 32.5 s, had no such tail.

| Single requests, s | 8+2 | Three copies | 8+2 with the rack's fault |
|---|---|---|---|
| read: median; slowest 1% | 0.040; 0.22 | 0.030; 0.175 | 0.039; 0.33 |
| launch | 4.3 | 5.6 | 2.7 |
| commit, per epoch | 1.2, 0.35, 5.1 | 2.2, 3.9 | 0.29, 5.2, 0.45, 27, 8.3 |

### 3,200 servers

Eight servers shared each machine's core and link, and 24,000 processes wrote 8+2. The run did not end within its limit of 200 s, so these figures come from the samples and logs.

| Phase | Seconds | Use of the server machines |
|---|---|---|
| writing | 33 to 35 | 100% CPU, and 20 to 55% of the link. A client has only 440 kB for each server, and the tunnel's cost per packet is 60% of the CPU time. |
| commit | 35 to 45 | 20 to 55% CPU. After 788 slow verdicts, 1,608 and 2,105 of the 9,600 groups needed a repair. |

Adding the layout also deposed the leader once. The cost per packet is an artifact of one core and small bytes. The verdicts are not: 12 such machines had them too.

### Conclusions

| Finding | Response |
|---|---|
| Up to the 90%, the links are the limit, within 10% of the nominal rate. **A third of the time is the tail**, which 1 to 2% of the machines cause. | [Skip stragglers once the others have finished](../design/slow-servers.md#stragglers-shared-links-and-second-verdicts). |
| With a code, skipping the wrong member costs far more than waiting. | The leader states the order of skipping. |
| A coded restart is bound by the servers' CPU: 30 million disk requests read 675 GB, for 5.7 million requests of 17 kB. Three copies need 6.6 million, 200 GB and 1 million. | Give each server less to do: [coded-reads.md](../design/coded-reads.md). |
| A coded catch-up used a third of the returning links, and slowed the writers by 40%. | [catch-up.md](../design/catch-up.md) |

## After those changes

The simulator cannot show whether real slow machines get their verdict in time, or what the restart costs one core. So the same shape ran again.
It had commit 28574d79 and **other machines, which were worse:** plain TCP needed 18.8 s instead of 16.9, and up to 23 servers were slow in one epoch. Again no run had a wrong byte, an abort or an election.
Catch-up and repair traffic now sets the servers' 90%, so the clients' times show the end of the writes.

| Phase | Time; limit, s | Servers finished: 50%, 90%, last, s | Clients, s | Servers until the 90%: link; CPU; disk; waiting | Commit, s | Why the last ones were last |
|---|---|---|---|---|---|---|
| 8+2, epoch 1 | 19.0; 12.5 | 14.8, 18.3, 18.9 | 14.9, 15.0, 15.2 | 64%; 2%; 0; 34% | 1.6 | 11 slow machines. The last verdicts came at 15.5 s, and the last rank finished 2 s later. |
| 8+2, epoch 2 | 21.4; 12.5 | 14.3, 20.7, 21.2 | 14.2, 14.4, 14.5 | 60%; 2%; 0; 38% | 2.8 | 11 further verdicts, while the earlier ones caught up |
| 8+2, epoch 3 | 20.9; 12.5 | 14.2, 20.3, 20.8 | 14.1, 14.3, 14.5 | 62%; 2%; 0; 36% | 1.2 | a healthy server whose link also carried its catch-up, 45% more bytes |
| 8+2, restart | 32.7; 10 | 25.4, 26.8, 32.6 | 24.9, 25.5, 26.1 | 18%; **41%**; 0; 40% | | slower machines, at 99% CPU |
| three copies, without readers | 35.9; 30 | 31.0, 32.3, 35.7 | 31.5, 31.7, 31.9 | 89%; 2%; 0; 9% | 1.9 | slower machines |
| 8+2, before the fault | 21.0; 12.5 | 14.5, 20.1, 20.9 | 15.0, 15.1, 16.4 | 59%; 2%; 0; 39% | 2.0 | slower machines |
| a rack loses power at the peak | 29.9; 12.5 | 13.9, 24.9, 29.4 | 14.2, 14.4, 14.7 | 46%; 2%; 0; 53% | 6.2 | slow machines cannot be skipped without that slot, and some were still catching up |
| the rack returns after 7 s of this epoch | 21.5; 12.5 | 21.2, 21.3, 21.4 | 15.5, 15.9, 16.1 | 61%; 6%; 0; 32% | 2.3 | slower machines |
| it catches up | 25.6; 12.5 | 25.1, 25.3, 25.4 | 15.4, 15.8, 16.1 | 57%; 8%; 0; 36% | 0.6 | the same |
| it finishes | 31.9; 12.5 | 16.2, 29.7, 31.6 | 16.1, 16.5, 16.8 | 45%; 2%; 0; 52% | 5.4 | slow machines that could not be skipped; the cause of the long commit was not examined |

Reads beside 8+2 had a median of 0.044 s and a slowest 1% above 0.31 s. Every commit had k+1 slots or two copies in some groups.

| Change | Before → after, on different machines |
|---|---|
| verdicts for stragglers | three copies: 42.3 → 35.9 s. 8+2: 19.6 to 25.6 → 19.0 to 21.4 s, **far less than the simulator's 19.0 → 15.7**. |
| the order of skipping, and catch-up in the background | the worst epoch after the return: 60.3 → 31.9 s. The writers' sending: +40% → +8 to +13%. The catch-up: 115 → 70 to 85 s. |
| larger requests and reads without whole pages | The coded restart had 1.0 instead of 5.7 million requests, and read 522 instead of 675 GB. **It did not get faster:** it made 41 million disk requests instead of 30, with the same 8 s of CPU per server. |

The run with 3,200 servers was not repeated.

### What stands in the way

A healthy 8+2 checkpoint takes 1.5 to 1.7 times the limit, and about as long as plain TCP on these machines. With a rack down or returning it takes up to 2.6 times, and a coded restart 3.3 times.

1. **The tail is still 5 to 7 s.** Writers finish 2 s after the verdict: up to 1 s for the heartbeat, 0.5 s for the scan of their batches, and the groups with two slow members. The commit then waits 1.2 to 2.8 s for the slow servers' seals and repairs.
2. **Back-to-back epochs pay for the previous tail,** since a skipped server catches up during the next one. With 15 minutes between checkpoints that does not happen, but it was not measured.
3. **With a rack down, 8+2 has no member left to skip,** so the slowest of 360 machines sets the time. Only a third parity fragment, or a substitute for a slot within an epoch, removes that.
4. **A coded restart reads every fragment of about 4 kB with its own disk request,** and some twice. That cost is per record, so it should vanish with the target's records of megabytes, and remain for models with small tiles. Servers now [read them ahead](../design/coded-read-ahead.md).

## Questions for the last runs

The simulator has twice promised more than real slow machines gave, so these need the same shape again:

1. How much of the tail remains after the later changes to verdicts and commits, with epochs back to back and with idle time between them?
2. Is the coded restart still bound by one core per server?
3. Does the final code keep every byte through a rack's power loss and return, and does a run on 3,200 servers finish?

### A failed attempt: commit 4a22e362

This had the [early verdicts](../design/checkpoint-tail.md) and the [read-ahead](../design/coded-read-ahead.md), which had gained in the simulator and on 12 machines.
About 15% of these machines were short of CPU, and plain TCP needed 20.9 s. The coordinators had only two cores. No byte was wrong.

| 8+2, back to back | Time, s | Servers finished: 50%, 90%, last, s | Clients, s | Commit, s | Cause |
|---|---|---|---|---|---|
| epoch 1 | 28.9 | 18.7, 25.1, 28.3 | 15.8, 16.0, 22.6 | 5.8 | 67 verdicts, so some groups had two skipped members, and the commit waited for their repair |
| epoch 2 | **61.1** | 57.7, 60.7, 61.0 | 21.5, 21.9, 26.7 | 15.0 | the catch-up made 100 more servers late |
| epoch 3 | 35.0 | 26.6, 32.8, 34.6 | 19.0, 19.3, 22.8 | 5.5 | the same |
| restart | **115** | 91, 107, 115 | 80, 81, 84 | | Readers left late owners, and the decoding made more of them late: 89 million messages. The leader was deposed near the end. |

Both were feedback loops that a few slow machines never start. Each verdict now raises the delay that the next needs, and cells stay with their owners while many of those are late.
**The final code has not run on equally bad machines.** The simulator reproduces the collapse of the restart, but not the epoch of 61 s.

### The final code

These ran on one new set of machines. The first block is of ccc5a6ee, and the others of 0a80814b, which only reverts a limit of the event loop. Plain TCP needed 16.1 s for the 125 GB,
and an epoch had about 15 verdicts. No run had a wrong byte, an abort or an election.

| Phase | Time; limit, s | Servers finished: 50%, 90%, last, s | Clients, s | Servers' whole phase: link; CPU; waiting; finished | Commit, s |
|---|---|---|---|---|---|
| 8+2, epoch 1 | 17.3; 12.5 | 14.7, 15.2, 16.6 | 14.9, 15.0, 15.8 | 76%; 2%; 19%; 3% | 0.50 |
| 25 s later | 16.1; 12.5 | 13.6, 14.1, 15.5 | 13.8, 14.0, 15.2 | 87%; 2%; 7%; 3% | 0.35 |
| 25 s later | 15.7; 12.5 | 13.6, 14.0, 14.8 | 13.8, 13.9, 14.0 | 89%; 1%; 7%; 3% | 0.64 |
| its restart | 25.3; 10 | 14.7, 22.7, 25.1 | 16.5, 17.0, 21.1 | 34%; 15%; 23%; 29% | |
| three copies, epoch 1 | 35.5; 30 | 31.3, 32.3, 35.3 | 31.7, 32.0, 32.2 | 89%; 3%; 5%; 3% | 0.20 |
| 10 s later | 33.9; 30 | 30.6, 31.6, 33.5 | 30.9, 31.3, 31.4 | 91%; 2%; 4%; 3% | 0.22 |
| its restart | 11.9; 10 | 10.8, 10.9, 11.6 | 10.8, 11.0, 11.3 | 83%; 6%; 9%; 1% | |
| 8+2, back to back, epoch 1 | 16.8; 12.5 | 14.2, 15.0, 16.1 | 14.6, 14.7, 14.8 | 80%; 2%; 13%; 5% | 0.42 |
| epoch 2 | 21.8; 12.5 | 14.2, 16.0, 21.7 | 14.5, 14.6, 15.8 | 80%; 3%; 7%; 10% | 0.32 |
| epoch 3 | 21.8; 12.5 | 15.0, 19.8, 21.7 | 14.8, 15.0, 15.2 | 67%; 2%; 12%; 18% | 0.32 |
| 8+2, 10 s apart, before the fault | 19.7; 12.5 | 14.5, 16.0, 19.4 | 15.4, 15.5, 15.6 | 72%; 2%; 18%; 8% | 2.0 |
| a rack loses power after 10 s | 31.1; 12.5 | 13.9, 15.7, 30.5 | 14.4, 14.5, 14.7 | 79%; 3%; 8%; 9% | 1.2 |
| it returns after 19 s | 40.7; 12.5 | 40.3, 40.4, 40.6 | 14.4, 14.7, 14.9 | 39%; 9%; 52%; 1% | **16.8** |
| it catches up | 27.9; 12.5 | 18.0, 22.1, 27.6 | 18.6, 18.8, 19.0 | 66%; 5%; 12%; 17% | 1.2 |
| it has nearly finished | 16.6; 12.5 | 13.8, 14.4, 16.5 | 14.1, 14.2, 14.3 | 85%; 3%; 8%; 4% | 0.50 |
| its restart | 29.7; 10 | 17.0, 27.0, 29.4 | 16.5, 16.9, 17.1 | 28%; 13%; 31%; 29% | |

The coded restart now makes 12 million disk requests instead of 41, reads 286 GB instead of 522, and takes 4.9 s of CPU per server instead of 8.

### 3,200 servers again

Eight servers shared each machine's one core and link, at commit 1d46ce80, with 8+2 and 20 s between epochs. There was no election. **The run failed,** and no host samples were kept.

| Epoch | Result |
|---|---|
| 1 | It committed after 72.4 s. The median rank finished after 52.7 s, and the commit took 1.6 s instead of the earlier 35 to 45. |
| 2 | After 150 s, 4,973 of 20,000 ranks had finished, and a rank's timeout aborted it: only 8 members of group 34467 had answered. |

The leader issued 1,008 verdicts. At the end, 409 groups were degraded, and one machine was so short of CPU that five of its servers missed the 2 s of a status query.
Whether those two members were merely starved was not established. The earlier run of this shape had every core saturated, mostly by the tunnel, so the next one should give each server a core.

### What remains

With a pause between epochs, 8+2 takes 1.26 to 1.39 times the limit, and is 2.1 times as fast as three copies on the same machines. The target of 15.5 s is missed by 1 to 12%.

1. **A rack's fault still costs 2.2 to 3.3 times the limit,** and the worst epoch is worse than at 28574d79 (40.7 against 31.9 s, with another timing). Without the rack, the slowest machine sets the time.
   When the rack returned, 42 groups had fewer than k+1 slots, and the commit waited for their repair. Writers had probably skipped slow servers there in favour of the returning members, which lacked the epoch's earlier batches.
2. **A skipped byte costs eight bytes of catch-up,** which an epoch that follows at once pays for.
3. **A coded restart waits for the slowest processors.** Nine tenths of the client hosts finish in 17 s. Readers no longer leave an overloaded owner, since decoding its cells costs it and others more.
4. **The read p99 beside 8+2 is 2 to 3 times that of three copies,** since a read waits for the slowest of up to eight servers.

## One machine, against 0.8.0

Three alternating runs of `limited_links.py --fields 100 --epochs 2` on an idle 32-core EPYC, with 12 servers at 200 Mbit/s:

| | 0.8.0, three copies | 1bd6a451, three copies | 1bd6a451, 8+2 |
|---|---|---|---|
| checkpoint, s | 10.7 | 10.8 | 5.01 to 5.02 |
| restart, s | 3.49 to 3.59 | 3.51 to 3.70 | 3.91 to 4.07 |
| read p99, ms | 76 to 93 | **103 to 156** | 116 to 145 |

The three-way read p99 was 86 to 103 ms at 25d03332. The slowest reads were those that [opened a connection](../design/read-connections.md).
