# A cluster that is formatted again counts its removed servers and gives them replicas

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `operator`.
- **Symptom.** After `node remove` and the deletion of `data/`, `cluster up` timed out: the coordinators waited for removed
  servers, or groups had replicas on them.
- **Cause.** `Config::get_cluster_definition` dropped `is_removed`.
- **Fix.** Such servers enter the first map as removed, get no groups, and do not count for the creation of the log.
- **Cost.** None.
- **Test.** `test_cluster_is_formatted_without_its_removed_servers` in `tests/system/test_operator_commands.py`.
