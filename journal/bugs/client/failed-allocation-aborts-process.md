# A failed allocation inside a call aborted the process

Status: open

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
- **Third fix:** a failed allocation for the library's own tables, a listing page or a batch of small records still ended the process. The
  library now holds a reserve, of which a failed allocation frees a part. Reads, listings, writes and large frames fail with `io_error`
  until it is complete again; heartbeats, commits and aborts continue. A copy starts only the threads whose address space is free.
  Python's listings also crashed in nanobind, which does not check a new tuple.
- **Limit:** the process still ends if the application itself takes the freed reserve, or one step of the library needs more than it.
  Python calls raise `MemoryError` then, but the next allocation on the library's thread is fatal. Letting that thread wait for memory
  would hang a caller that waits for it.
  A private pool, which the application could not take, is no option either: strings and vectors cross the C++ API, and the program frees them
  with its own `operator delete`. Neither was built.
  A bounded wait would not help either: a failed allocation for a call's data must return at once, and `operator new` cannot tell the two apart.
- **Attempt:** in one build, the library's threads repeated a failed small allocation every 10 ms once the reserve was spent. The test below passed in its one run.
  It was not kept: by reading, a call that is in flight then waits for memory that only its caller can free, and so does the exit. A C call would still end the process,
  since its error needs memory too.
- **Cost:** 32 MiB of untouched address space per process, and two atomic loads per record or item.
- **Tests:** `bindings/tests/test_memory_limits.py`. `test_process_continues_after_the_application_took_the_reserve` is expected to fail.
