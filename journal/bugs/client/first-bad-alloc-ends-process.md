# A thread's first failed allocation ended the process

Status: fixed

- **Found by** the model tester `increments`, in the [memory reserve](failed-allocation-aborts-process.md).
- **Symptom:** under an address space limit, 57 of 300 processes exited with "cannot allocate memory for thread-local data".
- **Cause:** `operator new` released the reserve only after it had caught `std::bad_alloc`. In a library that `dlopen()` has loaded, a
  thread's first exception allocates its thread-local block, and glibc exits if that fails.
- **Fix:** a failed `malloc()` uses the reserve without an exception, and the library's threads allocate that block when they start.
- **Cost:** none.
- **Limit:** glibc still exits if the heap is already exhausted when an application thread first uses a thread-local variable of the library.
- **Test:** `test_first_failed_allocation_of_the_library_thread_uses_the_reserve` in `bindings/tests/test_memory_limits.py`.
