# A command reported a missing leader while servers were down

Status: fixed

- **Found by** the model tester `tenancies`, after [named snapshots began to wait for two failure domains](../log-recovery/restored-log-is-served.md).
- **Symptom:** with two of three servers down, `snapshot create` failed with "no coordinator leader answered within 10 s".
- **Cause:** `AdminClient` gave that one cause for its timeout, although a leader also holds requests until servers have recorded them.
- **Fix:** the message names both causes.
- **Second fix.** A repetition answered `already_exists` although the name was unconfirmed. That answer now waits for the same record
  (`RefusalTest.NameThatOnlyOneFailureDomainCanRecordFails`).
- **Cost:** none.
- **Test:** `test_timeout_of_a_command_names_the_servers_as_a_cause` in `tests/system/test_server_outages.py`.
