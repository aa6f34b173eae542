# An epoch's with block ended normally after the exit handler had aborted it

Status: fixed

**Found by** the model tester `interfaces`.

**Symptom.** A daemon thread that a later exit handler joined left its `with` block without an error, although nothing
had committed.

**Cause.** The library's own aborts set the flag that tells the block that the program has called `abort()`.

**Fix.** Only `abort()` sets it.

**Cost.** None.

**Test.** `test_with_block_reports_an_abort_by_the_exit_handler` in `bindings/tests/test_process.py`.
