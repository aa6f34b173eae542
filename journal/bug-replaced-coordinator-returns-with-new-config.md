# A replaced coordinator runs again once its host has the newest config

Status: open

Found by the model tester `operator`.

## How it shows

The coordinators listen on `0.0.0.0`, as in the operator guide. Replace coordinator-2 by another host; the old process exits with
1, after which the systemd unit would restart it. Copy the config to every host, as the runbook says, and start the old
coordinator. It still runs 15 s later, beside its successor, and `cluster status` reports no problem. With the earlier config it
exits, as the runbook promises.

## Cause

A coordinator takes its own generation from the config (src/coordinator/address_table.cc:37), so the check at line 84 passes.
Nothing compares that generation with the data directory's, or its address with the host's. From reading, the peers answer only to
the new address, so the old process never recovers or votes.

From reading, a moved server whose old host keeps a copy of its data directory also starts there.

## Test

`test_replaced_coordinator_exits_with_the_newest_config` in `bindings/tests/test_known_issues_operator.py`
is expected to fail.
