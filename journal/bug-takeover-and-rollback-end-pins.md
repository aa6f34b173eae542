# A takeover ended a live run's restart pin, and a rollback released its own source

- **Found by** the developers, who documented both; a model tester repeated them.
- **Symptoms:** a fenced run's restart snapshot failed with `snapshot_released`, as did `rollback(snapshot=takeover.snapshot, force=True)`.
  `container rollback --epoch N` failed, and released epoch N, if only an exited process's pin retained it.
- **Causes:** the takeover ended that pin because its holder might have been killed. The command pruned pins when it opened the container.
- **Fix:** the takeover ends the pin only if its holder is known to have exited. Otherwise the leader ends it once the holder has been
  silent for `epoch_timeout`. Restart pins are now also listed for pruning at once. A command with `--epoch` prunes nothing when it opens a container.
- **Cost:** a launch that is killed during its restart, on another host, holds its restart epoch for 10 more minutes by default.
- **Limits:** nothing tells a killed process on another host from a paused one, so a fenced run that is paused for `epoch_timeout` loses that pin.
  Keeping it would leak a checkpoint per killed restart. A borrower has no pin, so it depends on the holder's process.
- **Changed tests:** `OwnershipTest.TakeoverEndsOnlyTheRestartPinOfTheRunThatItFences` and the launch checker required the bug. The checker now requires that the pin stays.
- **Tests:** `TakeoverTest.FencedOwnerKeepsItsRestartSnapshotUntilItIsSilentForEpochTimeout`, `OwnershipTest.TakeoverEndsOnlyTheRestartPinOfAnOwnerThatHasExited`,
  and the two `test_rollback_to_*` tests.
- **Expected to fail:** `TakeoverTest.KnownIssueFencedOwnerKeepsItsRestartSnapshotDuringALongPause`, and
  `test_borrowed_snapshot_is_readable_after_its_holder_is_killed` in `bindings/tests/test_rollback.py`.
