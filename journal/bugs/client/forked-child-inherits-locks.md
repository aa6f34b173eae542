# `connect` hangs in a child that inherits a lock of libsodium or of the loader

Status: fixed

- **Found by** a model tester, in the retest of [the same hang in OpenSSL](forked-child-blocks-in-openssl.md).
- **Symptom:** a process forks while another thread connects. The child's `connect` never returns, whatever its `connect_timeout`. Four of six runs with up to 4,800 children each had one.
- **Cause:** the child inherits a locked mutex. `generate_random_bytes` calls `sodium_init()` each time, which takes libsodium's. `Thread::start` calls `dl_iterate_phdr`, which takes the loader's.
- **Fix:** the library calls `sodium_init()` once at load time, and holds a `ForkGuard` around `dl_iterate_phdr`.
- **Test:** `test_child_connects_after_a_fork_during_another_connect[first_connection]`. Its other scenario can reach these locks too, but has not.
