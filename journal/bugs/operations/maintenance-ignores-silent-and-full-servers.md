# `start-maintenance` ignored a silent server and a full drive

Status: fixed

- **Found by** the model tester of the operations.
- **Symptom:** with one rack stopped, a pause of 3 s let a second rack's maintenance start. A maintenance was also granted beside another
  rack's full drive. Each permitted stop halted all commits.
- **Cause:** the check skipped every requested node that was silent at that instant, and counted any member with the last commit as a copy.
- **Fix:** it skips only a silent node that is already in maintenance. It also refuses a stop that leaves a group fewer than two copies with
  room, unless the group has too few even without the stop.
- **Test:** `SilenceOfItsServersDoesNotMakeAMaintenanceSafe`, `MaintenanceKeepsTwoCopiesWithRoom`, `MaintenanceKeepsTheCoordinatorMajority`.
