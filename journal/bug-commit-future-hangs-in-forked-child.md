# result() of an inherited commit future blocks in a forked child

Status: open

Found by the model tester `interfaces`.

## How it shows

Call `commit_async()` on rank 0 of 2, fork, and commit rank 1 in the parent. In the child, `future.result()` still blocks after 10
s, while `epoch.commit()` ends at once. Inherited objects should raise `InvalidArgumentError`.

## Cause

From reading the code: The fork handler (`bindings/python/epochstore/_commit_future.py:104`) drops the queue without failing its
futures, and the thread that completes them does not exist in the child.

Probably also affected: `exception()`, `concurrent.futures.wait`, and `Future::get` in C++.

## Test

The project has no test of it yet.
