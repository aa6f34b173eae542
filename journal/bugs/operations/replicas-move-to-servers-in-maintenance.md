# Replicas moved onto servers in maintenance

Status: fixed

- **Found by** the model tester of the operations.
- **Symptom:** three drained servers in three racks got a maintenance, and were undrained. Their permitted stop made 60 of 256 groups
  unavailable.
- **Cause:** the stop was judged only when it was granted, and the planners then chose such servers like any other.
- **Fix:** a server in maintenance gets no new replica or witness role. No layout is added while several failure domains are in maintenance,
  and a moving group may have only one such domain. The cost: a rebuild that has no other target waits for the end of the maintenance.
- **Test:** `ServersInMaintenanceGetNoNewReplicas`.
