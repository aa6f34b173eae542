# A failed allocation inside a call aborted the process

- **Found by** the model tester `clients`.
- **Symptom:** under `ulimit -v`, a `get_many()` whose values did not fit ended with SIGABRT. So did a write of one large record.
- **Cause:** an exception that leaves a coroutine terminates the process, and `Buffer::allocate_aligned` checked its result fatally.
- **Fix:** the allocations that grow with a call's data fail with `io_error`: results and decoding buffers of reads, the pieces of a
  selection, the records of a write, which then aborts its epoch, and a received payload, which closes its connection. A read now
  also counts the bytes of received values, so that the caller copies them while others arrive.
- **Second fix:** the model tester `datasets` found that a read whose response did not fit was retried for `unreachable_timeout`. It now
  fails once it has tried each replica.
- **Rejected:** converting the exception in every coroutine. The event loop's tables are not exception-safe, so a call could continue
  on partly updated state.
- **Still open:** a failed allocation for the library's own tables, for a listing page, or for a batch of small records (about 100 kB)
  ends the process.
- **Cost:** none measured separately; the path without a failure has one more comparison per item.
- **Tests:** `bindings/tests/test_memory_limits.py`.
- **Expected to fail:** `test_listing_page_that_exceeds_the_limit_raises_an_error` in `bindings/tests/test_memory_limits.py`.
