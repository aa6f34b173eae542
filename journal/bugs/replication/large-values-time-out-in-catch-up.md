# Catch-up of large values timed out repeatedly on a slow link

Status: fixed

- **Found by:** the model tester `core`.
- **Symptom:** a server missed six values of 64 MiB, and returned behind an inbound link of 40 Mbit/s. After 240 s it had received
  1,146 MiB for 384 MiB of data, and groups were still degraded.
- **Cause:** a peer call had a fixed deadline, even while its response was arriving, and a record is not divided. The source also
  closed a stream that had sent no request for that long.
- **Fix:** a deadline is extended while bytes arrive from the peer. A ping that is sent at the first deadline ends the extension, so
  other responses cannot keep a stuck call open. Relayed writes keep their fixed deadline. A stream that waits for a part sends
  keep-alive requests.
- **Cost:** a fetch stays with a slow source that sends at least 64 KiB per `lag_timeout`, until the responses in transit have arrived.
- **Tests:** `LargeValueTest`, for which the simulated network now counts the bytes of incomplete frames. It replaces a test on real
  processes that passed after the fix, but depended on timing.
