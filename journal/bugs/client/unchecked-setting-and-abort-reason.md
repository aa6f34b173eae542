# `EPOCHSTORE_ENCRYPT_LOOPBACK=true` sends plain text, and an abort reason reaches the terminal unescaped

Status: fixed

Found by the model tester of the guards.

**Cause.** Every value but `1` counted as off. Only the commands escaped their messages, and not the library.

**Fix.** Every process refuses a value other than `0`, `1` or the empty one when it creates its runtime. The library escapes its warnings, and the reason in the error of an aborted epoch.

**Tests.** `test_unknown_value_of_the_loopback_setting_is_refused` in `tests/system/test_encryption.py`, and `test_abort_reason_is_escaped` in `bindings/tests/test_runs.py`.
