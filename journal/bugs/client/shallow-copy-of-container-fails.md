# `copy.copy` of a container failed

Status: fixed

A model developer found this regression of 0.6.0 by reading.

**Symptom.** `copy.copy(container)` raised `AttributeError`.

**Cause.** It used `__reduce__`, whose first argument becomes a client only when it is unpickled.

**Fix.** It returns the container itself, as `copy.deepcopy` does.

**Test.** `test_shallow_copy_of_a_container_shares_the_base` in `bindings/tests/test_base_rule_matrix.py`.
