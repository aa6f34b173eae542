# `cluster down` did not find the nodes that systemd had started

Status: fixed

- **Found by** the model tester `repairs`, in the unreleased [start despite failed syncs](../losses/bad-sector-prevents-start.md).
- **Symptom:** the command reported "stopped 0 nodes" and succeeded, while all nodes kept running.
- **Cause:** the first directory sync opened and closed `IDENTITY`, which released the node's POSIX lock on it.
- **Fix:** the disk syncs that file through a descriptor that stays open.
- **Cost:** one descriptor per node.
- **Tests:** `test_commands_find_and_stop_externally_started_nodes` and `test_down_stops_a_server_that_another_host_removed` in
  `tests/cli/test_hosts.py`, which already existed and failed.
