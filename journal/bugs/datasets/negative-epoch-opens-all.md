# `epochs=slice(-1, None)` opened all epochs

Status: fixed

A lead of the model tester of the clients and connectors.

**Symptom.** A program that meant the last epoch got every retained one.

**Cause.** The bounds are epoch numbers, and were not checked.

**Fix.** A negative bound is refused, as in a list of epochs. Counting from the end would give one argument two meanings.

**Test.** `test_negative_epoch_is_refused` in `bindings/tests/test_history.py`.
