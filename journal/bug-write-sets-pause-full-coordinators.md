# Large write sets pause coordinators on full drives

- **Status: open.** Also in 0.6.0.
- **Found by** the model tester `downloads`.
- **Symptom.** Twelve epochs with 30,000 keys each were open when all coordinator drives filled. After their finishes there was no leader,
  not even for a deletion. All twelve committed once other files were deleted from those drives. Four such epochs fit.
- **Cause.** A finish is never refused, and both the log and the state store its write set. The reserve is 2 MiB.
- **Expected to fail:** `FullDriveTest.KnownIssueWriteSetsAboveTheReserveDoNotPauseTheCoordinators`.
