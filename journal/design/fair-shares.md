# Fair shares for jobs

**Problem.** A server's connections took turns at its credit, so a job's share was its share of the hosts. The goal: a small job's checkpoint beside a
large one takes at most twice its time alone.

`FairShareTest` simulates 2 processes beside 48, on three servers at 100 Mbit/s. The small job takes 2.05 s alone. Each row adds one change.

| Seconds beside the large job | Records of 64 KiB | Records of 2 MiB, in pieces | Disks as the limit |
|---|---|---|---|
| before | 24.4 | 24.4 | 24.1 |
| containers take turns, at the link and at the memory for pieces | 4.20 | 7.54 | 4.46 |
| a quarter more piece memory for containers that hold little; the leading container has 2/3 of the weight | 3.52 | 3.50 | 3.95 |
| the leading container has half the weight | 3.18 | 3.16 | 3.50 |

- **Equal turns miss the goal.** Half of the link doubles the time, and each round trip then waits in a full queue. So the container that has had the most
  bytes in the current backlog has a lower weight. Equal jobs lead in turn, and keep equal shares.
- **Turns at the piece memory were not enough.** The large job's 32 writes share its part of the link, and all end after 10 s. Until then nothing is freed.
- **A credit request names its container.** The server does not infer it from earlier frames. A run would be the better unit, but servers know no runs.

`FairRestartTest` does the same for restarts. The small job takes 1.4 s alone.

| Seconds beside the large job | Records of 64 KiB | Records of 2 MiB |
|---|---|---|
| before | 8.6 | 8.9 |
| containers take turns at the link | 2.1 | 4.0 |
| and at the memory for replies | 2.1 | **3.6**; a reply is not divided, and takes the link for 0.17 s |

With real TCP, six servers at 100 Mbit/s and the namespaces of `limited_links.py`, the checkpoint of 2 processes took 2.3 s alone. Beside 48 processes on 12 hosts it took
34.5 s before, and now 3.5 to 3.8 s in nine of ten epochs and **4.9 s** in one. The large job's 40.4 s became 41.5 with two small epochs beside it.

## Rejected without a measurement

- **Dividing each connection's weight by its job's connection count.** That needs no second level, but the first requests of a starting job all have the same
  tag. On a link of 200 Mbit/s, 1,000 of them would hold a small job for 6 s.
- **A queue per request's container.** A connection's grants must stay in order, so it changes its container only while none of its requests waits.

## Limits

A job with several containers has several shares, if separate hosts write them. Jobs that start together have equal shares until the small one ends, which
is slightly above twice its time. The relays between two servers share one connection, in order.
