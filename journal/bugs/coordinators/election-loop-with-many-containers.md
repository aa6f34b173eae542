# Elections repeated with 400 servers and 4,000 containers

Status: fixed

- **Found by** the model tester `stress`.
- **Symptom.** After a restart of the servers or the leader, each leader was deposed before it served a client.
- **Cause.** The leader answered all registrations of a log entry in one step, each with every container, and the first reports had an
  entry for each group of each container.
- **Fix.** The registrations in flight describe about 16,384 containers together. Reports omit replicas without data.
- **Cost.** With 400 servers and over 40 containers, the registrations after an election take more log entries.
- **Test.** `ControlMessageSizeTest.RegistrationsWithManyContainersSpreadOverLogEntries`.

## With 200 servers and 16,000 containers

- **Found by** the model tester `protocol`.
- **Symptom.** The leader was deposed each time the last server had registered. With 100 servers, timeouts took 2.5 times as long.
- **Cause.** Twice per `suspect_timeout`, the planner computed the space forecast with one lookup per container and server. The
  steps of several seconds also counted as pauses of the leader's clock.
- **Fix.** A balanced, settled map needs no forecast, and a forecast visits only the servers that report bytes of a container. The
  planner had the same product for moving groups: it now finds all lagging members in one pass, and limits a plan's removals.
  A forecast still takes one lookup per container and server that has data of it.
- **Cost.** With 16,000 containers, a plan removes at most 17 members, so a large move ends later.
- **Test.** `ControlMessageSizeTest.SpaceForecastVisitsOnlyTheServersWithDataOfAContainer`.
