# Three copies from the client, or one that a server relays

## Problem

A client sends every batch three times. Where its link is the limit, as with few client hosts and many servers, the
write rate is a third of that link.

## Designs

Both are built; `relay_writes` selects one.

- **Direct:** the client sends three copies.
- **Relayed:** the client sends one copy, to each member in turn, and that member writes the other two and reports who
  acknowledged. The relay keeps no state and never retries. The client sends whatever is left directly, so failure
  handling stays in one place and the commit proof is unchanged.

Only reasoned about:

- A chain (client, A, B, C) sends the same bytes in total, adds a hop, and lets a failure of B hide C.
- A fixed primary per group would fill the relay's frames better, but needs a failover rule.
- One credit budget for stored and relayed bytes can deadlock: two servers that relay to each other each wait for credit
  that the other's relayed bytes occupy. Relayed bytes have their own budget.

## Figures

`epochstore-bench checkpoint --config ... --writers 500 --epoch-bytes 500000000 --epochs 4`, 12 servers over loopback,
three alternating runs each, on a shared, loaded machine (load average up to 200 on 32 cores). Every run had three
copies and no violation.

| | Direct | Relayed |
|---|---|---|
| bytes sent by clients per user byte, by construction | 3 | 1 |
| writer CPU s/GB | 1.83 to 2.05 | 1.31 to 1.33 |
| server CPU s/GB | 4.20 to 4.89 | 5.87 to 6.93 |
| messages at the servers | 34,000 to 39,000 | 216,000 to 223,000 |
| median checkpoint time, s | 1.51 to 2.14 | 1.53 to 2.10 |

Checkpoint times are noise at that load. The relay splits each 1 MiB frame among all its peers, and each piece above
32 KiB asks for credit first, hence six times the messages. More servers make the pieces smaller.

On separate machines: 12 servers on 2-core virtual machines, 4 clients on 4-core ones, `tiles`, 2,000 ranks, no readers,
three alternating runs of two epochs each. Every run had three copies and no violation.

| Client links | | Direct | Relayed |
|---|---|---|---|
| capped at 1 Gbit/s each | write rate, MB/s | 155 (153 to 157) | 387 (319 to 402) |
| not capped | write rate, MB/s | 585 (575 to 601) | 592 (553 to 599) |
| not capped | server CPU s/GB | 3.1 to 3.3 | 4.8 to 5.0 |
| not capped | writer CPU s/GB | 2.9 to 3.6 | 1.9 to 2.0 |

## Decision

Relaying is 2.5 times as fast where client links are the limit, and otherwise gains nothing and costs the servers half as
much CPU again. The main job has far more client hosts than servers, so direct is the default. A client now
also [relays by itself](../../docs/internals/flow-control.md#relayed-writes) when it finds that its own link is the limit.
