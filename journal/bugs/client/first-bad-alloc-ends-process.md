# A thread's first failed allocation ended the process

Status: fixed

- **Found by** the model tester `increments`, in the [memory reserve](failed-allocation-aborts-process.md).
- **Symptom:** under an address space limit, 57 of 300 processes exited with "cannot allocate memory for thread-local data".
- **Cause:** `operator new` released the reserve only after it had caught `std::bad_alloc`. In a library that `dlopen()` has loaded, a
  thread's first exception allocates its thread-local block, and glibc exits if that fails.
- **Fix:** a failed `malloc()` uses the reserve without an exception, and the library's threads allocate that block when they start.
- **Second fix:** glibc still exited if the heap was exhausted at an application thread's first use of a thread-local variable. One TLS descriptor in each library now makes
  glibc place its variables in the static area at load time. The C API's last message no longer needs a registered destructor to be read.
- **Rejected:** the initial-exec model makes `dlopen()` fail once other libraries have filled that area. Descriptors for all code corrupt vector registers with glibc before 2.40, if it is full.
- **Cost:** about 170 of the 512 bytes that glibc offers for this.
- **Limit:** if other libraries have taken those bytes, the variables are allocated as before.
- **Tests:** `test_first_failed_allocation_of_the_library_thread_uses_the_reserve` and the next in `bindings/tests/test_memory_limits.py`.
