# A failed write_dataset() can commit part of its dataset

Status: fixed

Found by the model tester `interfaces`.

## How it shows

Commit `sst = [1, 1]`. In the `with` block of epoch 2, pause all servers for 14 s, and call `write_dataset(epoch, dataset)` with
Dask's threaded scheduler. `sst` has two blocks of 25,000,000 random float64 values, each above `write_buffer_bytes`; the second
block's task raises `OSError` after 2 s. Catch that error inside the block. Epoch 2 commits, with the first block and NaN in place
of the second. With a pause of 4 s it aborts.

## Cause

From reading the code: `Epoch._abort_quietly` (`bindings/python/epochstore/writer.py:342`) silently skips the abort if it cannot
take the epoch's lock within 10 s, and records nothing that would refuse the commit. Another Dask thread holds the lock during its
blocked write.

Probably also affected: Any write that holds the lock for 10 s, as on a slow link; `update(iterator)` or `import_netcdf` while
another thread writes.

## Test

[The fix for partial calls](../client/call-commits-in-part.md) ended it: the reproduction passes. The reason for the abort is recorded without the
lock, and `commit()` repeats the abort. `test_failed_write_dataset_aborts_while_another_thread_holds_the_epoch` in
`bindings/tests/test_call_atomicity.py` holds the lock directly, so it needs no paused server.
