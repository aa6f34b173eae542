# `node remove` skipped the drain directly after an election

Status: fixed

- **Found by** reading, by the model tester `operators`.
- **Symptom.** A running server that had not yet registered with a new leader was removed like one that is down.
- **Cause.** The cluster status did not tell such a server from a suspected one.
- **Fix.** The status marks it, and the command waits until it is up or suspected.
- **Cost.** A wait of about two `suspect_timeout`s after an election.
- **Test.** `test_remove_waits_until_a_server_has_had_time_to_find_a_new_leader` in `tests/cli/test_cluster.py`.
