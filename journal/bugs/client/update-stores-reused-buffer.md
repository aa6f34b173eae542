# `update()` stored another key's bytes from a reused buffer

Status: fixed

Found by the model tester `encodings`.

**Cause.** The call kept a reference to a lazy mapping's largest value while it read the others into the same buffer. No release did so.

**Fix.** A lazy mapping is [streamed in one pass](update-drops-pairs-of-wrapped-iterator.md), at the cost stated there.

**Test.** `test_update_copies_a_reused_buffer_before_the_next_read` in `bindings/tests/test_budget_refusals.py`.
