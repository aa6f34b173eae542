# `asyncio.wrap_future` marked an abort as observed

Status: fixed

The model tester `modellers` found it by reading; the test below repeats it on real processes.

**Symptom.** A program wrapped the future of `commit_async()` and did not await it. The epoch aborted, and the next increment committed without it.

**Cause.** asyncio calls `exception()` to copy the outcome, which ended the dependency of later epochs.

**Fix.** That call no longer counts. The outcome is observed once the exception of the asyncio future has been retrieved. asyncio has no hook
for that, so the library reads the future's flag after its callbacks, before each use of a base, and at exit.

**Cost.** A failed future that nobody awaits stays in memory until the exit. Whatever asyncio counts as a retrieval counts here too, such as `gather()`.

**Test.** `test_wrapped_abort_is_observed_only_once_it_is_awaited` in `bindings/tests/test_commit_futures.py`.
