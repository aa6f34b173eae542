# Jobs did not skip a slow server if the leader had the other release

Status: fixed

- **Found by** the model tester of the upgrade, before the release.
- **Symptom:** an epoch took 32 s instead of 5 s under a leader of 0.9.0. With two slow servers, a job of 0.9.0 took 33 s instead of 17 s under a new leader.
- **Cause:** plans per group had replaced the skip orders in the heartbeat response, without a fallback on either side.
- **Fix:** without plans, a client applies the orders as 0.9.0 does. The leader also sends orders: first the slow servers that no group awaits, then the other servers that lack batches, then the other slow ones. Where two of the last kind share a group, old jobs choose by their own hash.
- **Tests:** `SkipPlanTest`, `ClientsOfProtocolVersion8LearnBothSlowMembersWithTheirOrders`.
