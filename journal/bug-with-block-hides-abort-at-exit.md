# An epoch's with block returns normally after the exit handler has aborted it

Status: open

Found by the model tester `interfaces`.

## How it shows

Call `atexit.register(thread.join)` before `epochstore` is imported. The daemon thread imports it, writes in the `with` block of
epoch 1, and sleeps for 2 s there while the main thread ends. The block ends without an exception, the following code runs,
standard error is empty and the exit code is 0, but the committed epoch is 0. If `epochstore` is imported first, the epoch
commits.

## Cause

From reading the code: `_close_at_exit` sets `_is_aborted` through `_abort_quietly` (`bindings/python/epochstore/writer.py:346`).
`__exit__` (line 297) takes that for the caller's own `abort()`, and neither commits nor raises. The abort at exit is documented;
the normal return is the bug.

Probably also affected: Two threads with a `with` block on one epoch, of which one raises; an `ExitStack` that an earlier exit
handler closes.

## Test

The project has no test of it yet.
