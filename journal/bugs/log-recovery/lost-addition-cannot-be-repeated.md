# A lost `node add` of a server that has not started cannot be repeated

Status: fixed

Found by a model tester of the fixes for lost replica moves.

**Symptom.** A majority restart with an old disk loses the addition before the server first registers. The server logs that it does not exist, the status lists no problem, and the same command fails with "two nodes have the address".

**Cause.** The leader confirmed the addition although two of three coordinators and no witness had it. `add_servers` then refused the duplicate address before it registered the servers that only the config has.

**Fix.** A change of servers is [confirmed only if no restart can lose it](../../design/results-without-witnesses.md). `node add` takes the address of a server that only the config has as a repetition, which a restored log still needs.

**Tests.** `UnrecordedResultTest`, and `test_add_repeats_the_addition_of_a_server_that_only_the_config_has` in `tests/cli/test_hosts.py`.
