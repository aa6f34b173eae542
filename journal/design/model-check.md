# The Spin model

## Problem

The simulator samples schedules. The rules that keep two copies through restarts and membership changes fail only in
narrow interleavings, such as a removal that is proposed before a commit and applied after it. They need an exhaustive
search that is short enough to run with every test pass.

## Attempts

Times are from a shared, loaded machine.

| Model | Result |
|---|---|
| Received and flushed batches apart; crash and restart as two steps; batches in any order; discarding as its own step; breadth-first | 6 million states at depth 13 after 53 s, still growing; abandoned |
| The reductions below, depth-first, only server 0 removable | 711,965 states, 2 s |
| The same, any server removable (kept) | 1,707,489 states, 8 s, no violation |

The reductions were applied together, so their separate gains are unknown:

- A batch that is received and not flushed is equivalent to one still in transit.
- A crash with an intact disk is one step with its restart, since a stopped server and a slow one look the same. Only a
  lost disk leaves a server stopped, because the interval before it registers is what the incarnation check is about.
- Batches of one epoch arrive in order. This is a restriction: two replicas never hold disjoint subsets, which
  `RepairFormsTheUnionOfDisjointReplicas` and the simulator cover instead.
- Discarding is part of applying a directive, as it is in the code.

Explicit message channels were only reasoned about. Directives and reports carry state, so a delayed message is the same
as stale state at its receiver, which costs a few bits instead of a queue.

## The invariant

"Two members hold the newest commit" cannot hold as it stands: a server can lose its disk after its report and before
the commit applies, and nobody can know. That counts as the one loss that the promise allows. If the server has
registered again before the commit applies, it does not count, and only the incarnation check saves the invariant.

## Switches

The search found no violation with all safeguards in place, so the evidence that it can find one is the switches. Each
of the 13 gives an assertion violation:

| Removed | Violated promise |
|---|---|
| flush at seal, digest comparison at certification, complete base, two copies | two copies |
| incarnation check, membership check at apply, removal check at apply, drop only after removal | two copies |
| digest comparison at installation, completeness check of reads | exact view |
| replacement by a transfer, tombstone horizon, log index of a transfer | exact view |

The model is not extracted from the code, and nothing checks that the two agree.
