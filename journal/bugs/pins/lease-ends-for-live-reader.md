# The lease of a Dask result ends while its reader still needs it

Status: fixed

Found by a model reviewer, who restored two tests of 0.8.0. Both cases worked in that release.

**Symptom.** A task returns a lazy variable, so only a [lease](../../design/ordinary-pins.md#dask) retains its epoch. A read fails with `snapshot_released`
once no process has renewed that lease for 10 minutes. The reader has neither released the snapshot nor asked for a time to live.

- The client that has the only copy is paused, or cannot reach the coordinators. In 0.8.0, each receiver took an ordinary pin.
- The variable is published, and its only copy is the scheduler's bytes. In 0.8.0, the worker searched those bytes.

**Fix.** A copy in the user's process takes an ordinary pin, and a scheduler renews the leases of its published datasets; see the [design](../../design/ordinary-pins.md#dask).

**Tests.** `test_returned_variable_keeps_its_pin_while_the_client_is_paused` and `test_variable_that_only_the_scheduler_holds_keeps_its_pin`
in `bindings/tests/test_dataset_pins.py` failed before.
