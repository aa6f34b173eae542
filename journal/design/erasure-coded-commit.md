# A commit with a 2+1 code

## Problem

[Deferred replication](deferred-replication.md) sends two copies before the commit. Two halves of each batch and their XOR,
one on each member, also survive one loss, with 1.5 copies.

## Design

| Step | Rule |
|---|---|
| write | The sender splits a batch at its middle byte, and sends fragment *i* to the member at position *i*. A fragment carries the whole batch's hash. Catalog batches and tiny ones stay whole. |
| release | The sender drops a batch once the acknowledged pieces are decodable without any one member. If a member is impaired or the map changes, it sends the whole batch instead. |
| seal | A member reports one fragment index and its *coverage*: the digest of the batches that it has whole or as that fragment. |
| certify | Two whole copies, or three full coverages with distinct indexes, in their current incarnation and assignment. Any other group is repaired by expansion, to two whole copies. |
| expansion | A member fetches one more fragment of each batch, decodes it, and installs the epoch through the usual digest check. |
| removal | Only installed copies are witnesses, and a member that departs during an epoch stays until its decision. |
| cleanup | Fragments stay as long as the epoch's digest is listed, which is until two members have installed it. |

## Model

`spec/coded_commit.pml` lets any fragment or whole batch arrive at any member, with removal, re-addition, expansion,
restarts, and one empty or rolled-back disk at any step. It has 6.9 million states. Ten switches each remove one
safeguard, and each yields a violation.

An independent review found no flaw in the certificate rule, and these gaps in the model:

- It has one group, one epoch, two batches and three servers, so no fourth member, and it checks no liveness property.
- The release rule reads the disks, where a writer has only acknowledgements. That assertion and the one on reads repeat
  their guards.
- Pieces are durable on arrival, and a peer can always serve them. A real peer has no batches after a restart.

## Measurements

Commit 5a8e653, "Commit deferred epochs with a 2+1 code", builds the design, and the next commit reverts it.
Each column is one run on 12 separate servers with links of 200 Mbit/s, 600 writer processes and epochs of 1 GB, before
the link scheduler. Shares are of the three-copy link roofline, as the median and range of three epochs.

| | Three copies | Two copies | 2+1 code |
|---|---|---|---|
| random bits | 92% (release 0.3.0) | 139% (135 to 139) | 172% (125 to 175) |
| ocean state | about 137% (release 0.3.0) | 205% (199 to 207) | 259% (197 to 262) |
| random bits from three client links of 400 Mbit/s, two epochs | 21.7 and 21.8 s | 14.5 and 15.3 s | 13.7 and 11.6 s |
| from the commit to three copies, random bits | | 6.0 s | 10.1 s |
| read p99, random bits and ocean state | | 94 and 232 ms | 342 and 264 ms |
| bytes written to disk per user byte | | 3.04 | 4.57 |
| simulated: a server is paused in mid-checkpoint, with the link scheduler | | 5.0 s instead of 4.2 s | 12.9 s instead of 3.2 s |

The first coded epoch of each run was the slow one; the cause is unknown. The run with limited client links did not relay.
CPU time was not measured.

## Decision

Two copies serve `--replication deferred`. The code shortens a checkpoint by another 19 to 21%, which is 0.8% of a
machine that checkpoints for 40 s in every 15 minutes. For that, an epoch is unreadable for longer than it took to write,
and the prototype does not keep the promises yet:

| Missing | Consequence |
|---|---|
| reads from fragments | A restart, export or `verify` must wait for the expansion, and can time out first. |
| a reservation of the expanded size | With room for half a copy only, the epoch commits but never becomes readable, and no later one can commit. |
| fragments in the inventory | `rebuild-log` before the expansion discards a committed epoch. |
| a decodability test in the seal's abort rule | Two survivors with the same fragment are repaired until `epoch_timeout` (1 of 500 simulator seeds), and a briefly unreachable source can abort a decodable epoch. |
| dropping only a damaged fragment | Bit flips at any offsets on two members of a group lose the epoch. |
| a check of the parity before the commit, and relayed fragments | A wrong parity shows only after a loss, and a slow client sends 1.5 copies instead of 1. |

The fault harness has not run on the prototype.

Later measurements confirm the choice. With [even loads](deferred-replication.md#even-loads), two copies reach 146 to 148% and 216 to
220%, so the code's measured lead has shrunk to 15 to 16% of the time. Three copies exist 4 s after the commit instead of 10, with a
third less disk traffic, and a failed server adds 15% instead of quadrupling the simulated time. The code has not had that tuning, and its
limit is 200% against 150%. It is the only way to twice [Ceph's speed](../measurements/ceph-comparison.md#erasure-coded-pools), which two copies miss at 1.8 to 1.9.
