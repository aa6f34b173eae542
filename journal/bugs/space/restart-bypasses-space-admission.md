# A retention policy that could not fit was granted while the servers restarted

Status: fixed

- **Found by** the model tester of the control plane. Also in 0.8.0.
- **Symptom.** `set_retention(100)` succeeded on servers with room for nine checkpoints, if all of them were down for 2 s. Epoch 10 then aborted.
- **Cause.** The forecast skipped servers that were not up, so the request had no limit. A new leader likewise set none for a container whose servers
  had yet to report it.
- **Fix.** While fewer than two failure domains with the container's data are up, the last reports of the others count, for pins too. A leader holds a
  larger policy until some member of each written group has reported.
- **Rejected.** Always counting a server that is down: the forecast adds a whole checkpoint for each later epoch, so one failure would refuse pins.
- **Cost.** After an election, a larger policy times out while all servers of a written group are down.
- **Tests.** `SpaceMonitorTest.LimitsHoldWhileAllServersRestart` and `NewLeaderGrantsNoLargerPolicyWithoutAReportOfEachGroup`.
