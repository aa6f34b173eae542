# A launch could pause coordinators on full drives

Status: fixed

- **Found by** an unrelated change of the message order, after which `FullDriveTest.LaunchAboveTheReserveDoesNotPauseTheCoordinators` failed.
  It then failed with 6 of 12 seeds.
- **Cause.** The leader sees a shortage about four log entries late. An entry held about 1,300 joins, which the state stores twice, so those
  entries could exceed the remaining half of the reserve.
- **Fix.** A join's bytes count four times toward the size of its entry. The test passes with 24 of 24 seeds.
