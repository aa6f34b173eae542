# `coordinator resize` made a granted maintenance unsafe

Status: fixed

- **Found by** the model tester of the fixes, before their release.
- **Symptom:** two of five coordinators were in maintenance, and a resize to three succeeded. Their permitted stop left no leader.
- **Cause:** the majority was checked only when the maintenance was granted.
- **Fix:** the command is refused while a coordinator is in maintenance. It cannot check that without a leader.
- **Test:** `test_resize_is_refused_during_the_maintenance_of_a_coordinator`.
