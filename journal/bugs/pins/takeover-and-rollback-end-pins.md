# A takeover ended a live run's restart pin, and a rollback released its own source

Status: fixed

0.9.0 [makes these pins ordinary](../../design/ordinary-pins.md), which deletes the five fixes below with their tests, and closes the open case.

- **Found by** the developers, who documented both; a model tester repeated them.
- **Symptoms:** a fenced run's restart snapshot failed with `snapshot_released`, as did `rollback(snapshot=takeover.snapshot, force=True)`.
  `container rollback --epoch N` failed, and released epoch N, if only an exited process's pin retained it.
- **Causes:** the takeover ended that pin because its holder might have been killed. The command pruned pins when it opened the container.
- **Fix:** the takeover ends the pin only if its holder is known to have exited. Restart pins are now also listed for pruning at once. A
  command with `--epoch` prunes nothing when it opens a container.
- **Second fix:** 0.5.0 ended the pin of a holder that had been silent for `epoch_timeout`, also a paused one. The leader now ends it only
  once it is in the way: the quota would abort an epoch, no further epoch could be pinned, a server is half full, or
  two later fenced holders are silent too. A first version used only the space forecast. The model tester `witnesses` showed that a
  checkpoint above the forecast then aborted forever, and that an excess which the next analysis removes ended the pin.
- **Third fix:** the quota ended all such pins, even if the policy retained their epochs (a lead of the model tester `fences`). The leader now
  releases one epoch at a time, and only one that nothing else charges to the quota. The new epoch may still abort afterwards
  (`KnownIssueQuotaEndsNoSilentPinIfTheEpochAbortsWithoutItToo`). A version that predicted this from the servers' sizes by epoch blocked a container
  of small values for good, as the model tester `peers` showed: those sizes omit the keys and the index.
- **Fourth fix:** two later silent holders ended a paused run's pin although there was room. The other conditions already bound the space, so that one is gone.
- **Cost:** each launch that is killed during its restart, on another host, holds its epoch until space is needed or that host prunes the pin. Like
  any leaked pin, these prevent the container's deletion until `snapshot release`.
- **Limit:** nothing tells a killed process on another host from a paused one. Once space is short, either the pin ends or a killed launch stops all checkpoints.
- **Fifth fix:** after the fourth, those pins made a higher `retain_count` fail with `no_space`, as the model tester `tenancies` found. The limit of a
  policy now omits their epochs, except the newest, and they end once it is in force. Ending them at a refusal was rejected: a mistyped command
  would end a paused run's snapshot. `TakeoverTest.SilentPinsDoNotPreventARetainCountThatFitsWithoutThem` checks both.
- **Open:** a borrower has no pin, so it depends on the holder's process. That is the documented contract of `borrow_snapshot`: its reads
  must fail once the holder has released the epoch, and a killed worker must leak nothing. A process that has to outlive the holder calls
  `acquire_snapshot` with the epoch.
- **Tried:** a pin of its own for each borrower. The idle workers of a process pool then kept the epoch after the dataset was closed
  (`test_dataset_that_a_process_pool_opened_keeps_its_pin`), and a borrower prevented its container's deletion
  (`test_deleted_container_is_not_an_absent_key_or_object`). Both are ordinary use, so it was not kept. A pin that ends with the holder's release but
  survives its pruning was not built: those workers would still keep a killed job's epoch.
- **Changed tests:** `RunTableTest.TakeoverEndsOnlyTheRestartPinOfTheRunThatItFences` and the launch checker required the bug. The checker
  now requires that the pin stays. `FencedOwnerKeepsItsRestartSnapshotUntilItIsSilentForEpochTimeout` required the end of a paused holder's
  pin. `FencedPinOnHalfFullServersEndsOnceItsHolderIsSilentForEpochTimeout` has its schedule. It replaces
  `OldestOfThreeFencedPinsEndsOnceAllAreSilentForEpochTimeout`, which required the bug of the fourth fix.
- **Tests:** that one, `FencedOwnerKeepsItsRestartSnapshotDuringALongPause`, `PausedFencedOwnerKeepsItsRestartSnapshotWhileLaterOwnersAreSilentToo` and the `PinOfASilentFencedOwner*` and `QuotaEndsNoSilentPin*` tests of `TakeoverTest`;
  `RunTableTest.TakeoverEndsOnlyTheRestartPinOfAnOwnerThatHasExited`; the two `test_rollback_to_*` tests.
- **Tests since 0.9.0:** `test_borrowed_snapshot_is_readable_after_its_holder_is_killed`, and the `*ThePinOfAPausedFencedOwner` tests of `TakeoverTest`.
