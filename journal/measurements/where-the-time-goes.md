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
