# The labels of an undecided epoch

**Problem.** `write_dataset` must not reorder a coordinate while other arrays keep its previous order. The check inferred that order from the newest snapshot and from
the coordinates of earlier datasets. It was patched three times, and each model tester found [another sequence](../bugs/datasets/order-check-misses-own-epoch.md) that it missed.

**Decision.** The client records the facts, and checks one rule at the commit: an array keeps the labels that were current when it was last declared.

- A Python epoch of one writer logs when it declares or deletes each array. It also logs the changes of small arrays with dimension names, whichever interface makes them.
- The commit replays the logs of the client's undecided epochs over the stored coordinate. It compares each version with the dataset's.
- An epoch also checks the later ones that have finished before it, so the order of the calls does not matter.

| Rejected | Reason |
|---|---|
| reading the open epoch from the servers | They serve only committed epochs, and the records may still be in the buffer. |
| refusing each dataset that repeats a coordinate which the array interface has written | That is ordinary use. |
| a dense copy with a mask of the written elements | Each `resize` of a growing time axis would copy it. |
| storing the digest of its coordinates with each array | C, Fortran and several ranks would not maintain it, and a digest cannot tell a reordering from new values. |

**Cost.** Such an epoch copies up to 16 MiB of its dimension coordinates, and 16 MiB of its other arrays of up to two dimensions, and keeps them until its decision is seen.
A write of 800 bytes took 9.8 µs of its thread instead of 8.5, and a `require_array` 21 µs instead of 15.
Beyond the budget, a dataset that repeats the uncommitted coordinate is refused, unless an index of that dimension decides. The reads of stored coordinates moved from
`write_dataset` to the commit. Epochs of several ranks, and the other languages, are unchanged.
