# A running job cannot start another agent after `coordinator replace`

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `operator`.
- **Symptom.** Once the job's config was rewritten, a new agent exited with 2, and the job went on without one.
- **Cause.** The agent checked its name against the coordinators' addresses in the current file, whereas the job kept those of its
  `connect`.
- **Fix.** The addresses enter only the token, which the job passes to the agent. Clients with different addresses still get
  different agents.
- **Cost.** None.
- **Test.** `test_job_starts_another_agent_after_a_coordinator_replacement` in `tests/system/test_operator_commands.py`.
