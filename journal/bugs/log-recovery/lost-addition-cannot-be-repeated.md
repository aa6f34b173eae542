# A lost `node add` of a server that has not started cannot be repeated

Status: open

Found by a model tester of the fixes for lost replica moves. No fix has been tried.

**Symptom.** A majority restart with an old disk loses the addition before the server first registers. The server logs that it does not exist, the status lists no problem, and the same command fails with "two nodes have the address".

**Cause.** `add_servers` refuses the duplicate address before it registers the servers that only the config has. Adding another server, or deleting the config's entry first, should work.

**Test.** `test_lost_addition_can_be_repeated` in `tests/system/test_known_issues.py`.
