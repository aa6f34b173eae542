# A disk that returned after `loss accept` put lost objects into later epochs

Status: fixed

- **Found by** the model tester of the tools.
- **Symptom:** an epoch's two copies were lost, the loss was accepted, and the container was rolled back. Then one original disk returned. The rollback's epoch now had the lost objects on that server,
  so its reads differed permanently, in a healthy cluster.
- **Cause:** an acceptance rewrites a replica without changing its digests, so the old replica counted as complete. The rollback had deleted only what the rewritten replicas listed.
- **Fix:** the log [counts each group's acceptances](../../design/accepted-loss-count.md), and each replica stores how many it reflects. A replica that has missed one serves no later epoch, and is copied in full.
- **Limit:** it covers the losses that are accepted under cluster version 9.
- **Tests:** `AcceptedLossTest`.
