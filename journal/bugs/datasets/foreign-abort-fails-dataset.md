# `write_dataset` failed with the abort of another writer's epoch

Status: fixed

Found by the model tester of the clients and connectors.

**Symptom.** Another process opened and aborted the number that the call had chosen. The call raised that epoch's `EpochAbortedError`.

**Cause.** It tried the next number only after `conflict` and `epoch_closed`.

**Fix.** It does so after `epoch_aborted` too, unless the join may have aborted its own epoch: with the caller's `read_epoch`, or after an abort that the client has not observed.

**Test.** `test_dataset_skips_a_number_that_another_writer_has_aborted` and the next in `bindings/tests/test_coordinate_changes.py`.
