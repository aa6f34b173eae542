# `update(tqdm(iterator))` stored only one pair

Status: fixed

Found by the model tester `encodings`.

**Symptom.** The call stored the largest pair, raised nothing, and the epoch committed.

**Cause.** It iterated each `Collection` twice, to check and then to put. `tqdm` is a `Collection` even if it wraps an iterator.

**Fix.** Every argument is iterated once. Only a built-in `dict`, `list`, `tuple` or set, whose values are already in memory, is
listed and checked in advance. Any other is streamed without the epoch's lock, and each value is copied before the next is read.

**Rejected.** Two passes for each `Mapping` and `Sequence`: a lazy one can change between them. Copying all pairs first: that
[runs out of memory](update-holds-whole-mapping.md).

**Cost.** If a later pair of another mapping, such as a `UserDict`, is refused, the epoch aborts instead of staying unchanged.

**Test.** `test_update_iterates_a_collection_once` in `bindings/tests/test_budget_refusals.py`.
