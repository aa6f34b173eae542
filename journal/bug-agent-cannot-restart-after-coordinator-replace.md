# A running job cannot start another agent after `coordinator replace`

Status: open

Found by the model tester `operator`.

## How it shows

A job with `EPOCHSTORE_AGENT=on` commits an epoch. Run `coordinator replace 2 --address ...`, which rewrites the job's config, and
kill the agent. The new agent exits with 2, and the job warns "connecting to the servers without an agent". Its commits succeed.
The same happened with a credential file whose addresses were updated as the runbook says. Without the replacement, the job starts
another agent.

## Cause

The agent's identity includes the coordinators' addresses (src/client/agent/agent_options.cc:42). The job keeps the identity from
its `connect`, whereas a new agent computes it from the current file.

From reading, every later attempt fails too, so all ranks of that host keep their own server connections until the job ends.

## Test

`test_job_starts_another_agent_after_a_coordinator_replacement` in `bindings/tests/test_known_issues_operator.py`
is expected to fail.
