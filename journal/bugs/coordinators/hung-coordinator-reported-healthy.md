# `cluster status` says healthy while a coordinator's disk hangs

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `control`.
- **Symptom.** The check succeeded, the operator restarted another coordinator, and the cluster had no leader.
- **Cause.** A coordinator's health was only that its recovery had ended.
- **Fix.** The status request is ordered through the log. The command now asks the leader until every ready coordinator has
  acknowledged that entry as durable, and reports `coordinator_lagging` after 4 s. `coordinator replace` does not count such a
  coordinator. A timer on the pending write was rejected: it misses an idle cluster and a follower that is cut off.
- **Cost.** While a coordinator lags, a status command or metrics scrape takes 4 s longer.
- **Test.** `test_status_names_a_coordinator_whose_disk_hangs` in `tests/cli/test_coordinators.py`.
