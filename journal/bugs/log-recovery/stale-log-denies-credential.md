# A stale log told a newer credential that its container was deleted

Status: fixed

- **Found by** the model tester of the guards.
- **Symptom:** all coordinators started from a backup. `get` with a later credential exited with `not_found`, which a script can take to mean that there is no checkpoint.
- **Cause:** the coordinator authorized each request against its state before the leader checked whether that state was current. A renewed credential likewise read as expired.
- **Fix:** the leader holds every denial of a credential like a request, and sends it only once the log is current. That covers all reasons for a denial without listing them.
- **Test:** `StaleLogTest.DeniesNothingThatTheCurrentLogPermits`.
