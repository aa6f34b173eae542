# A cluster that is formatted again counts its removed servers and gives them replicas

Status: open

Found by the model tester `operator`.

## How it shows

In a local cluster of three servers, run `node add` and `node remove ID` for the ids 0, 1 and 2. Then run `cluster down`, delete
`data/`, and run `cluster up`, as before an import of backups. It times out, and a coordinator reports "creates the log once 4
servers have started; 3 have". With only one removed server the log is created, but `cluster up` times out too: server-0 is
reported as down, and 12 of 16 groups have fewer than three replicas. Without the removals it succeeds.

## Cause

`Config::get_cluster_definition` (src/config/config.cc:226) drops `is_removed`. `CreationGuard`
(src/coordinator/coordinator.cc:240) therefore waits for a majority of all entries, and `make_initial_map`
(src/coordinator/placement/server_loads.cc:166) makes every entry an active candidate.

From reading, `validate_topology` counts the failure domains of removed servers, and a reused address gives two active servers one
address.

## Test

`test_cluster_is_formatted_without_its_removed_servers` in `bindings/tests/test_known_issues_operator.py`
is expected to fail.
