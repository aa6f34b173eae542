# `write_dataset` refused bounds with nanosecond resolution

Status: fixed

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

**Cause.** It compared the units of the bounds and of their time variable with cftime, which has no nanoseconds.

**Fix.** It uses the comparison that protects stored bounds. No cost.

**Test.** `test_nanosecond_bounds_are_exact` in `bindings/tests/test_time_bounds.py`.
