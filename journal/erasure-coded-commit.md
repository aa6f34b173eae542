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

`spec/coded_commit.pml` lets any fragment or whole batch arrive at any member, which covers resends under every map, with
removal, re-addition, expansion, restarts, and one empty or rolled-back disk at any step. It has 673,011 states. Nine
switches each remove one safeguard, and each yields a violation.

It has one group, one epoch, two batches and three servers, treats two distinct fragments on one server as a whole batch,
compares sets where the code would compare digests, and checks no liveness property.
