# A write under `ulimit -v` ended the process

Status: fixed

Found by the model tester of the clients. 1 to 6 of 84 runs of a C model with static state ended with SIGABRT instead of `io_error`.

**Cause.** Under such a limit the library's thread has no glibc arena, so only the reserve's mapping can serve it, and the write's records took that. The
workers of `run_tasks` also caught no `std::bad_alloc`.

**Fix.** The reserve has 16 small mappings more, which only a small allocation can free, once no heap block has helped. Calls fail until they are restored.
`run_tasks` turns the exception into `io_error`.

**Cost.** 4 MiB more of untouched address space.

**Test.** `test_library_thread_without_an_arena_outlives_a_large_record` in `bindings/tests/test_memory_limits.py`, and
`WorkShareTest.FailedAllocationOfATaskIsAnError`.
