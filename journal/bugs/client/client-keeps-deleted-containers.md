# A client kept the state of every deleted container

Status: fixed

- **Found by** a model tester of 0.4.0, as [a lead](../../measurements/testers-leads.md).
- **Symptom:** a process grew by 2 kB for each of 3,000 containers that it created and deleted.
- **Cause:** a container's base and observed epoch must outlive its handles, and nothing ever removed them.
- **Fix:** the client removes them when it deletes the container. Whenever the number of its containers has doubled, from 64 on, it
  also asks the coordinators which of them still exist.
- **Cost:** up to two background requests per opened container, amortized.
- **Tests:** `ClientFaultsTest.ClientFreesTheStateOf*`.
