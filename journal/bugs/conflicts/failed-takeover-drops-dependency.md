# A failed takeover dropped the dependency on an unobserved abort

Status: fixed

- **Found by** the model tester `histories`.
- **Symptom:** after an interrupted `take_over()` or a failed `rollback()`, an increment committed without the aborted epoch that it built on.
- **Cause:** the takeover erased the ranks' dependencies, and a later failure of the call restored only the base.
- **Fix:** the base counts the takeovers that the caller has received, and a join omits only the epochs that precede those.
- **Test:** `test_interrupted_takeover_keeps_the_dependency_on_an_unobserved_abort` in `bindings/tests/test_base_rule.py`.
