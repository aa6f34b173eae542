# The audit log omits writes with the cluster key, and the count of denials at a stop

Status: fixed

Found by the model tester of the guards.

**Symptom.** Two `put --replace` commands with the cluster key destroyed an object without a line. A coordinator that stopped within a minute of over 20 denials never wrote their count.

**Cause.** Joins and prunes were never audited. Only a timer passed on the count.

**Fix.** The leader writes a `request` line for each prune with the cluster key, and for each run that joins with it, once per minute. A coordinator writes its counts when it stops, and a server adds its counts
to each report.

Rejected: a replicated `change` per epoch. It changes the log's state, and frequent commits would push the administrative changes out of the 1,024 that a returning coordinator receives. A killed coordinator
still loses the count of its last minute.

**Tests.** `test_audit_log_records_writes_with_the_cluster_key` and `test_audit_log_names_the_principal_escapes_text_and_limits_denials` in `tests/system/test_access_control.py`.
