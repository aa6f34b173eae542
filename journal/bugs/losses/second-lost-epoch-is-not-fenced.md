# A run that had lost two epochs was not fenced by its successor

Status: fixed

- **Found by** the model tester `takeovers`.
- **Symptom:** the replaced run committed over its successor's state.
- **Cause:** the log kept only the run's first lost epoch, and a query after that one lifted the fence.
- **Fix:** it keeps the first and the last, and only a query or commit after the last lifts the fence.
- **Cost:** one more field in log format 5.
- **Test:** `RunTableTest.RunThatLosesASecondEpochIsFencedAgain`.
