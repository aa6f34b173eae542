# A majority restart aborted the running checkpoint

Status: fixed

- **Found by** the design of the [majority restart](../../design/majority-restart.md). A model tester then refuted the argument that it had no fix.
- **Symptom:** with one of three coordinators down, the restart of another aborted all open epochs, also on intact disks.
- **Cause:** an old disk could have lost an abort that a client knew of, so no open epoch was safe to commit.
- **Fix:** [no restart can lose a reported abort](../../design/results-without-witnesses.md), and the restart keeps each epoch that all ranks have joined. That needs cluster version 9.
- **Limit:** an epoch that [lacks a rank](../../design/results-without-witnesses.md#open-epochs) still aborts.
- **Tests:** `RunningEpochTest`.
