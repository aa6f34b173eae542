# Finding out that a host's own link is the limit

**Problem.** With one client link of 1,360 Mbit/s and 12 servers of 200, a checkpoint took 9.3 s and Ceph's 7.2 s. One copy needs 2.9 s of that link, and the
servers need 5 s. A host relayed once its frames to all servers waited 30 ms. But the servers' windows hold the latency of their frames near 24 ms, wherever
the queue is, so a host that is the only limit hardly reaches 30. Latency cannot tell the two queues apart.

## Options

| Signal | Result |
|---|---|
| a lower latency threshold | [Tried before](link-scheduler.md): 24 ms relays 9% on clean links. |
| always relay, or relay if there are fewer client hosts than servers | Not built. The servers pay half as much CPU again also where the hosts have faster links. |
| the latency to an idle peer, such as a coordinator | Not built. `fq_codel` lets such a flow pass the queue, and a card of 200 Gbit/s queues for less than 1 ms. |
| pausing half of the connections, to see whether the rest speed up | Not built. It needs no kernel support, but takes several rounds and costs throughput on clean links. |
| `SO_MEMINFO`: a socket's bytes below TCP | Not built. It includes the packets that `fq` paces on an idle link, and on one machine those in the virtual switch. |
| **the backlog of the host's queueing disciplines, through netlink** | **Chosen.** The kernel states that packets wait for the link. `fq` is left out. |

A sender samples the backlog every 20 ms, and every 4 ms once it has found one. After 12 samples in a row it relays for 3 s of sending, and idle time does
not count, so the next epoch starts with the verdict. If the servers then become the limit, the backlog ends, and the host sends three copies again until
the next 12 samples. The latency rule stays for limits that the kernel does not see.

## Figures

`limited_links.py --client-hosts 1 --client-mbit 1360 --nominal-seconds 5 --fields 100 --writers 200 --writer-processes 50`, three epochs, on a loaded machine:

| | Checkpoints, s | Relayed MB of 1,000 possible | Server CPU, s/GB | Read p99, ms |
|---|---|---|---|---|
| 0.8.0 | 9.49, 8.01, 7.60 | 0, 193, 277 | 12.1 | 98 |
| now | 5.74, 5.68, 5.80 | 954, 965, 985 | 19.3 | 117 |

| Simulated share of one copy's rate, first / second epoch | Before | Now |
|---|---|---|
| one host at 300 Mbit/s | 83 / 98% | 97 / 98% |
| three hosts at 120 Mbit/s; 64 KiB | 78 / 98% | 95 / 98% |
| the same with 2 MiB, which servers relay only whole | 76 / 82% | 76 / 83% |

Clean links still relay nothing, nor does a host whose link has twice the needed rate.

Other conditions of `limited_links.py`, with 60 processes and 4 nominal seconds, in one run each at a load average of 200. Every commit had three copies and no repair.

| Two checkpoints, s | Clean | 0.3% loss | Shallow queues | One of three hosts at 300 Mbit/s |
|---|---|---|---|---|
| 0.8.0 | 4.47, 4.70 | 4.34, 4.27 | 4.70, 4.53 | 6.07, 4.58 |
| now, with TLS | 4.38, 4.43 | 4.31, 4.40 | 4.99, 4.51 | 5.11, 4.60 |

## Limits

- A limit in a hypervisor or a switch, outside a container's network namespace, or under `fq` shows no backlog. No real network card was tested.
- The backlog of any interface counts, also that of another job. The host then relays without need, which costs only server CPU.
- The simulator treats an overflow of the host's own queue as a loss, whereas Linux makes TCP wait. With a queue of 2 MB, those reports cut the servers'
  windows, and the simulated first epoch reached only 60%, the second 93%. The real runs above have that queue, and showed no such epoch.
