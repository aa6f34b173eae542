# With a monitoring credential, a coordinator that was down had no rack

Status: fixed

- **Found by** the model tester of the tools.
- **Symptom:** the outage of a rack raised a second alert for its coordinator, without the label `rack`.
- **Cause:** a credential file listed only the coordinators' addresses.
- **Fix:** a monitoring credential's file has their racks too. `credential renew` adds them to an existing one.
- **Test:** `test_monitoring_credential_knows_the_rack_of_a_stopped_coordinator`.
