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

The first version refused every dataset that repeated an array beyond its budget, and kept large Dask coordinates lazy. A model tester [showed](../bugs/datasets/array-log-breaks-plain-use.md) that plain use meets both.
A digest would slow every large write, so the log keeps a regular sample of up to 256 elements instead. It detects a reversal or a sort, but can miss an exchange of a few labels.

**Cost.** Such an epoch copies up to 16 MiB of its dimension coordinates, and 16 MiB of its other arrays, and keeps them until its decision.
A write of 800 bytes took 9.8 µs of its thread instead of 8.5, and a `require_array` 21 µs instead of 15. On a loaded machine, the tester measured 10 ms more per checkpoint of 16 MB, and up to three times as long for small writes.
The reads of stored coordinates moved from `write_dataset` to the commit, which took 5 ms per coordinate. Epochs of several ranks, and the other languages, are unchanged.
