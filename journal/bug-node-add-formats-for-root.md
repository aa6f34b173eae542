# `node add --directory site` formats a local drive for root, and `node format` does not repair it

Status: open

Found by the model tester `operator`.

## How it shows

Install a cluster as the operator guide says: root owns `site/cluster.key`, and the service user owns the installed key. As root,
run `node add --directory site` for a new drive of the same host, install the config, and run `node format --all`, which prints
`unchanged`. The server, started as the service user, exits with "data directory ... is missing or not formatted" and advises
`node format`. It runs if the service user owns `site/cluster.key`.

## Cause

`add_server` (src/cluster/local_cluster.cc:186) formats the directory with mode 0700 for the owner of the site copy's key
(src/cluster/data_directories.cc:74). `format_data_directory` (line 61) skips a formatted directory, and `is_formatted` takes
`EACCES` for a missing file.

## Test

`test_added_data_directory_belongs_to_the_service_user` in `bindings/tests/test_known_issues_operator.py`
is expected to fail.
