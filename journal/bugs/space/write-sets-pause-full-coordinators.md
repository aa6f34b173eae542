# Large write sets pause coordinators on full drives

Status: fixed

- **Found by** the model tester `downloads`.
- **Symptom.** Twelve epochs with 30,000 keys each were open when all coordinator drives filled. After their finishes there was no leader,
  not even for a deletion. All twelve committed once other files were deleted from those drives. Four such epochs fit.
- **Cause.** A finish is never refused, and both the log and the state store its write set. The reserve is 2 MiB.
- **Tried.** One large finish per log entry, whose keys the leader widens to whole objects once it sees a shortage. That fixes the case of the test below,
  whose epochs stay undecided, but the twelve jobs still paused real coordinators. Probably the first sets, which pass before the shortage
  shows, outgrow the reserve when they enter the write history. Widening also aborts writers of distinct keys, so it was not kept.
- **Fix.** The leader [charges each request](../../design/space-admission.md) before it logs it, and widens only the sets that do not fit.
- **Test.** `FullDriveTest.WriteSetsAboveTheReserveDoNotPauseTheCoordinators`.
