# Pickling blocked while the coordinators were paused

Status: fixed

A regression of the [fix of task results](../conflicts/task-epochs-reach-wrong-client.md) in 0.6.0, which a model developer reproduced.

**Symptom.** Pickling a `Client` with 14 open containers, or an unused copy, did not return within 60 s.

**Cause.** The client waited 5 s for each container's base. A copy first connected and opened the container, under `unreachable_timeout`.

**Fix.** A client sends one request for all containers. That, and a copy's connection, run in a thread for which the first pickling waits at
most 1 s. The base is then the last known epoch, which is lower and thus safe. Later picklings send nothing.

**Cost.** After that timeout, the first write can abort needlessly.

**Rejected.** Not waiting for the answer: it could describe a state after the task's read. Always using the last known epoch: a write would
abort on a healthy cluster whenever another run had updated the item since `open_container`.

**Test.** `test_pickling_returns_while_the_coordinators_are_paused` in `bindings/tests/test_base_rule_matrix.py`.
