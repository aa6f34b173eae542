# One down server hid the alert for its rack's coordinator

Status: fixed

- **Found** as a lead of a model tester, with Prometheus 2.42.
- **Symptom.** `EpochStoreCoordinatorDown` did not fire while any server of the same rack was down. `EpochStoreQuotaNearlyUsed` fired with the guide's quota.
- **Cause.** The first rule took one down server for a failed rack. The second alert was right: the guide's quota left no room for a checkpoint that grows by a byte.
- **Fix.** The first is suppressed only while no server of the rack is up. The guide adds 15% to the quota.
- **Test.** A case in `tests/cli/alerts_test.yml`.
