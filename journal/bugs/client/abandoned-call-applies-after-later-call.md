# An interrupted call took effect after the client's next call

Status: fixed

- **Found by** the model tester `protocol`, in the fix of [late copies](../replication/late-request-copies.md).
- **Symptom:** during a partition, with another call pending, an interrupted `set_retention(1)` applied after `set_retention(10)`, and released epochs.
- **Cause:** a request ended only the calls below the caller's lowest pending one.
- **Fix:** it also lists the abandoned calls above that, and the log stores a refusal for each that has no result.
- **Cost:** a few bytes per request while such a call exists.
- **Test:** `LateRequestTest.InterruptedCallDoesNotApplyWhileAnOlderCallIsPending`.
