# A `put-files` process could ignore SIGTERM, and join the relaunch

Status: fixed

Found by the model tester `tools`: in a few percent of cancelled launches, one rank kept searching for a rank 0, and put its old
files into the next launch's epoch.

**Cause.** The first poll cleared the signal flag. If that poll was in a cleanup call whose result is discarded, or in a library
call that completed before its cancellation, the signal was lost.

**Fix.** The flag stays set, and `check_interrupt` fails from then on. Only the cancellation of a library call happens once, so that
cleanup still completes. `put`, `put-files`, `import` and `container rollback` also check before they commit. No cost.

**Test.** `test_signal_during_any_request_ends_a_rank_that_waits_for_rank_0` in `tests/system/test_relaunch.py`.
