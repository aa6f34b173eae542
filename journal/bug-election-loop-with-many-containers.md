# Elections repeated with 400 servers and 4,000 containers

- **Found by** the model tester `stress`.
- **Symptom.** After a restart of the servers or the leader, each leader was deposed before it served a client.
- **Cause.** The leader answered all registrations of a log entry in one step, each with every container, and the first reports had an
  entry for each group of each container.
- **Fix.** The registrations in flight describe about 16,384 containers together. Reports omit replicas without data.
- **Cost.** With 400 servers and over 40 containers, the registrations after an election take more log entries.
- **Test.** `ControlMessageSizeTest.RegistrationsWithManyContainersSpreadOverLogEntries`.
