# An interrupted open kept its caller's variables

Status: fixed

Found by the model tester `workers`.

**Symptom.** After thousands of `load_dataset` calls with a random `KeyboardInterrupt`, a caller's local snapshot was never freed, and kept its pin.

**Cause.** A signal handler could raise after the [call's frame](../conflicts/failed-mfdataset-moves-base.md) was registered, but before the hook or
the thread that drops it existed.

**Fix.** An exception during that setup unregisters the frame.

**Test.** `test_interrupted_open_does_not_keep_the_variables_of_its_caller` in `bindings/tests/test_base_rule_matrix.py`.
