# Epochs that could not commit delayed other jobs by a minute

Status: fixed

- **Found by** a model tester of the [seal queue](../../design/leader-overload.md).
- **Symptom:** with three of 12 servers down, a healthy job waited 66 s behind 60 epochs that needed those servers, and again after a leader change.
- **Cause:** only a timeout ended the slot of an undecided epoch, and it grows to 25 times its base with the backlog. It could not tell slow servers from dead ones.
- **Fix:** a slot ends at the first tick at which every server that is not suspected has reported and has finished its repairs. Such an epoch causes no further reports.
  During an overload only the timeout applies, since suspected servers are then mostly late.
- **Test:** `EnsembleTest.EpochsThatAwaitDeadServersDelayNoOtherJob`.
